"""W182: With the first form of its fix, `watch --no-follow` gives nothing and `get` never says "not held" at a gateway that passes on only the payments' routes.

The node is of this release, and ready. For any other path the gateway hangs up, as nginx's `return 444` does, or with --502 answers so.
With --control it answers 403.
"""

import http.server

from harness import *

node = Node("node").start()
need(until(node.is_ready))
paid = node.accept([make() for _ in range(20)])


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path.startswith(("/v1/transactions", "/v1/admissions")):
            status, body = node.ask(self.path)
        elif CONTROL or "--502" in sys.argv:
            status, body = 403 if CONTROL else 502, b"no"
        else:
            return
        self.send_response(status), self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)

    log_message = lambda *_: None


gateway = http.server.ThreadingHTTPServer((HOST, 0), Gateway)
threading.Thread(target=gateway.serve_forever, daemon=True).start()
command = lambda *words: subprocess.run([BINARY, *words, "--api", "%s:%d" % gateway.server_address, "--patience", "5s"], capture_output=True, text=True, timeout=60)
listing, look_up = command("watch", "--no-follow"), command("get", id_of(make()))
listed = sum(id_of(it) in listing.stdout for it in paid)
say(f"watch gave {listed} of 20, and ended with {listing.returncode}. get ended with {look_up.returncode}. {listing.stderr[-150:]}")
sys.exit((listed, listing.returncode, look_up.returncode) != (20, 0, 1))
