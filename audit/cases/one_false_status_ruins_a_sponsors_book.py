"""H1458. At one start of a sponsor, a faulty node says that it holds one of its payments from a year ahead.

Started again beside an honest node, the sponsor must endorse. `--control` leaves out the first start.
"""

import contextlib
import http.server
import json
import sys
import threading
import time

from harness import CONTROL, Node, framed, free_address, need, now, say, until
from sponsoring import OWNER, Sponsor, draft


class FaultyNode(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        status = node.status()
        for grant in status["owner"]["grants"]:
            grant["newest_ms"] = now() + 365 * 86_400_000
        body = json.dumps(status).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


node = Node("node", "--owner", OWNER).start()
need(until(node.is_ready))
sponsor = Sponsor("sponsor").start(node.api)
node.pay(sponsor.one_payment())
need(until(lambda: node.status()["owner"]["grants"]))
sponsor.kill()

if not CONTROL:
    faulty = free_address()
    host, port = faulty.split(":")
    threading.Thread(target=http.server.ThreadingHTTPServer((host, int(port)), FaultyNode).serve_forever, daemon=True).start()
    sponsor.launch(faulty)
    time.sleep(4)
    with contextlib.suppress(ProcessLookupError):
        sponsor.kill()

sponsor.start(node.api)
is_kept = until(lambda: sponsor.endorse([draft(now() + 1500)]), 30, 0.5)
say("the sponsor answers", sponsor.ask("/v1/endorsements", framed([draft(now() + 1500)]))[1][:120])
sys.exit(not is_kept)
