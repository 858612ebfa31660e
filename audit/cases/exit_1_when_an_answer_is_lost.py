"""W120: Status 1 means "not done" or "not held", but wallet.py ends with it for a payment that was accepted, and `get` for one that is held.

wallet.py pays through a gateway that passes the payment on, and answers once with its own 504, in JSON. `get` and `watch` print to a
full disk. With --control the 504 is in HTML, and the disk has room. Run it from the repository's root.
"""

import http.server, os, subprocess, sys, threading

from harness import BINARY, CONTROL, HOST, Node, make, say

node, errors = Node("node").start(), [b"<h1>Gateway Timeout</h1>" if CONTROL else b'{"message": "Endpoint request timed out"}']


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body = node.ask(self.path, sent or None)
        if sent and errors:
            status, body = 504, errors.pop()
        self.send_response(status), self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)

    do_POST, log_message = do_GET, lambda *_: None


gateway = http.server.ThreadingHTTPServer((HOST, 0), Gateway)
threading.Thread(target=gateway.serve_forever, daemon=True).start()
run = lambda api, *words: subprocess.run(words, env={**os.environ, "TIDEWIRE_API": api}, stdout=open("/dev/full" if words[0] == BINARY and not CONTROL else "/dev/null", "w"), stderr=subprocess.DEVNULL).returncode
statuses = {"wallet.py": run("%s:%d" % gateway.server_address, sys.executable, "examples/wallet.py", "Ada pays Ben 10")}
say(f"the node holds {node.status()['transactions']} from wallet.py")
statuses["get"] = run(node.api, BINARY, "get", node.pay(make()))
statuses["watch"] = run(node.api, BINARY, "watch", "--no-follow")
say(statuses)
sys.exit(1 in statuses.values())
