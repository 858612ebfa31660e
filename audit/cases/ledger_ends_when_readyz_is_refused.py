"""H63: ledger.py ends for good if its nodes are of 0.1.0 and their gateway refuses /readyz with 403. In the control the gateway passes it on.

$TIDEWIRE_OLD is the program of 0.1.0, and $LEDGER another ledger.py. Run it from the repository's root.
"""

import http.server

from harness import *

node = Node("old", program=os.environ["TIDEWIRE_OLD"]).start()
need(until(node.is_ready))


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status, body = node.ask(self.path) if CONTROL or self.path.startswith("/v1/") else (403, b"Forbidden")
        self.send_response(status), self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)

    log_message = lambda *_: None


gateways = [http.server.ThreadingHTTPServer((HOST, 0), Gateway) for _ in range(2)]
for it in gateways:
    it.handle_error = lambda *_: None
    threading.Thread(target=it.serve_forever, daemon=True).start()
environment = {**os.environ, "TIDEWIRE_API": ",".join("%s:%d" % it.server_address for it in gateways)}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, stdout=subprocess.DEVNULL)
for _ in range(12):
    node.pay(make())
    time.sleep(1)
say("the ledger's status:", ledger.poll())
sys.exit(ledger.poll() is not None)
