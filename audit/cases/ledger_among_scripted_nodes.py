"""H64: ledger.py among scripted nodes. It also has H65, N69 and W131, each in a second or so.

The second node always has the one payment, and the ledger must book it. With --control the first has it too. Run it from the repository's root.
"""

import base64
import http.server
import sqlite3

from harness import *

PAYMENT, verdicts = make(payload=300), []
LINE = {"id": id_of(PAYMENT), "body": base64.b64encode(PAYMENT).decode()}


def node(admissions=(), partial=False, readyz=200, page=200, delay_s=0, is_wanted=lambda path: True):
    class Script(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(delay_s)
            lines = [LINE] if (admissions or CONTROL) and is_wanted(self.path) else []
            members = {"admissions": lines, "next": "c", "more": False, "partial": partial, "behind": False}
            body = json.dumps(members).encode()
            self.send_response(readyz if self.path == "/readyz" else 200 if CONTROL else page)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)
            time.sleep(0.05)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer((HOST, 0), Script)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"{HOST}:{server.server_port}"


def books(what, nodes, *flags):
    output, environment = ROOT / f"{what}.out", {**os.environ, "TIDEWIRE_API": ",".join(nodes)}
    ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / what, *flags, env=environment, stdout=open(output, "w"))
    until(lambda: LINE["id"] in output.read_text() or ledger.poll() is not None, 20)
    verdicts.append(LINE["id"] in output.read_text())
    say(f"{what}: booked: {verdicts[-1]}, exit status: {ledger.poll()}")
    ledger.kill()


books("gateways refuse to say who is ready (H63)", [node(partial=True, readyz=403), node([LINE], readyz=403)])
books("a spare refuses the token (H64)", [node(partial=True), node(page=401), node([LINE])])
books("the first is limited (H64)", [node(page=429), node([LINE])])
books("the patience is over before the last is asked (N69)", [node(page=502), node(page=502), node([LINE])], "--patience", "0")
books("or before a better one is (N69)", [node(partial=True, readyz=503), node([LINE])], "--no-follow", "--patience", "0")
# The payment was admitted a second before the ledger came to the second node.
is_in_time = lambda path: CONTROL or int(path.partition("from=now-")[2] or 0) >= 1000
books("the first is slow to fail (W131)", [node(page=502, delay_s=2), node([LINE], is_wanted=is_in_time)], "--from", "now")
environment = {**os.environ, "TIDEWIRE_API": node([LINE], readyz=502)}
command = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "gateway", "--no-follow", "--patience", "0"]
verdicts.append(subprocess.run(command, env=environment, stdout=subprocess.DEVNULL).returncode == 0)
say(f"a gateway fails /readyz (W182): ended with 0: {verdicts[-1]}")
with sqlite3.connect(ROOT / "the books have a payment twice (H65)") as doubled:
    doubled.execute("CREATE TABLE payments (payload BLOB PRIMARY KEY, id TEXT)")
    doubled.executemany("INSERT INTO payments VALUES (?, '')", [[bytes(299) + bytes([it])] for it in range(1 if CONTROL else 2)])
books("the books have a payment twice (H65)", [node([LINE])], "--sponsored")
sys.exit(not all(verdicts))
