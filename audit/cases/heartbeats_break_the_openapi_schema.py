"""W269: `/openapi.json` says that every line of a stream has `id` and `admitted_at_ms`. Heartbeats have neither.

The control asks for no heartbeats.
"""

import http.client
import json
import sys
import time

from harness import CONTROL, Node, make

node = Node("node").start()
document = node.json("/openapi.json")


def fits(line: dict, schema: dict) -> bool:
    if "$ref" in schema:
        return fits(line, document["components"]["schemas"][schema["$ref"].rsplit("/", 1)[1]])
    if choices := schema.get("oneOf") or schema.get("anyOf"):
        return any(fits(line, choice) for choice in choices)
    return all(name in line for name in schema.get("required", []))


schema = document["paths"]["/v1/admissions"]["get"]["responses"]["200"]["content"]["application/x-ndjson"]["schema"]
connection = http.client.HTTPConnection(node.api, timeout=20)
connection.request("GET", "/v1/admissions" + ("" if CONTROL else "?heartbeats=true"))
time.sleep(0.5)
node.pay(make())
stream = connection.getresponse()
lines: list[dict] = []
while not lines or "id" not in lines[-1]:
    lines.append(json.loads(stream.readline()))
misfits = [line for line in lines if not fits(line, schema)]
print(*misfits)
print(f"{len(misfits)} of {len(lines)} lines lack a member that the document requires")
sys.exit(bool(misfits))
