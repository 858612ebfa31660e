"""H96: each route of `/openapi.json` lets in just the callers that it should, directly and through nginx.

nginx runs the block of docs/operating.md, without TLS. So that neither guard hides a hole in the other, it also runs
that block without its `deny` lines, and without any added header as well.
"""

import http.client
import itertools
import pathlib
import re
import sys

from customers import customers_file, token
from harness import ROOT, Node, free_address, is_listening, need, spawn, until

SCOPES = ("submit", "read", "metrics")
# The token of "own" is the one that the node has made, if it was given no admin token.
CALLERS = (None, "wrong", "api", "admin", "own", *SCOPES)
OPEN = ("/", "/healthz", "/readyz", "/openapi.json")
NEEDS = {
    "/v1/status": "any",
    "/v1/transactions": "submit",
    "/v1/batches": "submit",
    "/v1/submissions": "submit",
    "/metrics": "metrics",
    **dict.fromkeys(["/v1/transactions/{id}", "/v1/lookups", "/v1/digest"], "read"),
    **dict.fromkeys(["/v1/admissions", "/v1/admissions/page", "/v1/admissions/events"], "read"),
    **dict.fromkeys(["/v1/imports", "/v1/imports/lacking", "/v1/admin/pins", "/v1/admin/bans"], "admin"),
    **dict.fromkeys(["/v1/admin/links/{id}", "/v1/admin/traces/{id}", "/v1/admin/gaps", "/v1/admin/missing"], "admin"),
}
BLOCK = re.findall(r"(?s)```nginx\n(.*?)```", pathlib.Path("docs/operating.md").read_text())[0]


def start(kinds: tuple[str, ...]) -> Node:
    flags: list[object] = []
    for kind in {"api", "admin"}.intersection(kinds):
        (ROOT / kind).write_text(token(kind))
        flags += [f"--{kind}-token-file", ROOT / kind]
    if "customers" in kinds:
        flags += ["--customers-file", customers_file(**{it: f'scopes = ["{it}"]' for it in SCOPES})]
    return Node("node", *flags).start()


def proxy(node: Node, *left_out: str) -> str:
    address = free_address()
    block = BLOCK.replace("443 ssl", address).replace("127.0.0.1:7401", node.api)
    lines = [line for line in block.splitlines() if not any(word in line for word in ("ssl_", *left_out))]
    folders = [f"{it}_temp_path {ROOT};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")]
    head = f"daemon off; master_process off; pid {ROOT}/{address}.pid; events {{}} http {{ access_log off;"
    (ROOT / address).write_text("\n".join([head, *folders, *lines, "}"]))
    spawn("/usr/sbin/nginx", "-e", ROOT / "nginx.log", "-c", ROOT / address)
    need(until(lambda: is_listening(address)), "nginx did not start")
    return address


def is_let_in(node: Node, address: str, caller: str | None, method: str, path: str) -> bool:
    """No request names a peer or a transaction, so one that is let in changes nothing."""
    connection = http.client.HTTPConnection(address, timeout=60)
    headers = {"Authorization": f"Bearer {token(caller)}"} if caller else {}
    headers |= node.admin_headers() if caller == "own" else {}
    connection.request(method.upper(), path.replace("{id}", "x"), b"", headers)
    response = connection.getresponse()
    status, is_nodes = response.status, response.getheader("Cache-Control") == "no-store"
    connection.close()
    need(status not in (502, 504), "nginx lost the node")
    return status not in (401, 403) and (is_nodes or status != 404)


def should_be(kinds: tuple[str, ...], way: str, caller: str | None, path: str) -> bool:
    if path in OPEN:
        return True
    if path == "/v1/submissions" and way == "as documented":
        return False
    is_operator = caller == ("admin" if "admin" in kinds else "own")
    if NEEDS[path] == "admin":
        return is_operator and way != "as documented"
    if not {"api", "customers"}.intersection(kinds):
        return True
    return is_operator or caller in kinds or ("customers" in kinds and caller in SCOPES and NEEDS[path] in ("any", caller))


wrong, tried = [], 0
for kinds in itertools.chain(*(itertools.combinations(("api", "admin", "customers"), count) for count in range(4))):
    node = start(kinds)
    ways = {"directly": node.api, "as documented": proxy(node), "with no deny": proxy(node, "deny", "return")}
    ways["with no guard"] = proxy(node, "deny", "return", "proxy_set_header")
    routes = [(method, path) for path, methods in node.json("/openapi.json")["paths"].items() for method in methods]
    for way, caller, (method, path) in itertools.product(ways, CALLERS, routes):
        tried += 1
        if (got_in := is_let_in(node, ways[way], caller, method, path)) != should_be(kinds, way, caller, path):
            wrong.append(f"{kinds}, {way}: {caller} was {'let in' if got_in else 'refused'} at {method} {path}")
print(*wrong, f"{len(wrong)} of {tried} requests were judged wrongly", sep="\n")
sys.exit(bool(wrong))
