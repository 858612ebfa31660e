"""W121: ledger.py among scripted nodes, some of which answer as 0.1.0 does. It also has H63, H64, H65, N60, N61, N71, W131 and W182, each in a second or so.

The second node always has the one payment, and the ledger must book it. With --control the first has it too. Run it from the repository's root.
"""

import base64
import http.server
import sqlite3
import urllib.parse

from harness import *

PAYMENT, verdicts = make(payload=300), []
LINE = {"id": id_of(PAYMENT), "body": base64.b64encode(PAYMENT).decode()}


def node(admissions=(), partial=False, readyz=200, page=200, delay_s=0, is_wanted=lambda path: True, edit=lambda path: {}):
    class Script(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(delay_s)
            lines = [LINE] if (admissions or CONTROL) and is_wanted(self.path) else []
            members = {"admissions": lines, "next": "c", "more": False, "partial": partial}
            body = json.dumps(members | (edit(self.path) or {})).encode()
            self.send_response(readyz if self.path == "/readyz" else 200 if CONTROL else 400 if edit(self.path) is None else page)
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


books("the first is not ready, which its pages do not say (W121)", [node(readyz=503), node([LINE])])
books("nor does its end count then (W182)", [node(readyz=503), node([LINE])], "--no-follow")
books("gateways refuse that question (H63, N60)", [node(partial=True, readyz=403), node([LINE], readyz=403)])
is_cut_off = lambda path: {"not_ready": "it has no peer"}
books("and only the status tells (N60)", [node(readyz=403, edit=is_cut_off), node([LINE], readyz=503, edit=lambda path: {"not_ready": None})])
books("a spare refuses the token (H64)", [node(partial=True), node(page=401), node([LINE])])
books("the first is limited (H64)", [node(page=429), node([LINE])])
books("the patience is over before the last is asked (N69)", [node(page=502), node(page=502), node([LINE])], "--patience", "0")
books("or before a better one is (N69)", [node(partial=True, readyz=503), node([LINE])], "--no-follow", "--patience", "0")
# The payment was admitted a second before the ledger came to the second node.
is_in_time = lambda path: CONTROL or int(path.partition("from=now-")[2] or 0) >= 1000
books("the first is slow to fail (W131)", [node(page=502, delay_s=2), node([LINE], is_wanted=is_in_time)], "--from", "now")


def refuses_ago(path):
    return None if "from=now-" in path else {"time_ms": 1_000_000, "max_clock_error_ms": 60_000}


# The earlier release admitted it a second ago too, by a clock that is two minutes behind that of the status (W160).
is_early_enough = lambda path: CONTROL or (start := path.partition("from=")[2]).isdigit() and 860_000 <= int(start) <= 879_000
books("and the second is of an earlier release (W131, W160)", [node(page=502, delay_s=2), node([LINE], edit=refuses_ago, is_wanted=is_early_enough)], "--from", "now")
keeps_its_status = lambda path: None if "status" in path else refuses_ago(path)
is_from_the_beginning = lambda path: CONTROL or "from=" not in path and "after=" not in path
books("whose status is private (W160)", [node(page=502, delay_s=1), node([LINE], edit=keeps_its_status, is_wanted=is_from_the_beginning)], "--from", "now")


def half_upgraded(path):
    """The new node's first page gives a place there, and the old node's one at itself. Only the first leads on."""
    after = urllib.parse.parse_qs(path.partition("?")[2]).get("after", [""])[0]
    return {"": {"next": "new~~other", "more": True}, "new~~other": None, "new": {"next": "old", "more": True}}.get(after, {})


books("a balancer has both releases (N61)", [node([LINE], edit=half_upgraded, is_wanted=lambda path: CONTROL or "~new" in path)])


def forgetful(path):
    """The same, but the new node's first page gives no other place, so the old node has nothing to refuse."""
    after = urllib.parse.parse_qs(path.partition("?")[2]).get("after", [""])[0]
    return {"next": "old", "more": True} if after == "new" else {"next": "new", "more": True, "behind": False}


books("and the cursor has one place (N71)", [node([LINE], edit=forgetful, is_wanted=lambda path: CONTROL or "~new" in path)])


def random_balancer(path):
    """The old node refuses the new one's place. The request without that reaches the new one, which begins anew."""
    after = urllib.parse.parse_qs(path.partition("?")[2]).get("after", [""])[0]
    return {"": {"next": "the-old-1~~the-new-9", "more": True}, "the-old-1~~the-new-9": None}.get(after, {"next": "the-new-1", "more": True, "behind": False})


books("or either request may reach either (N71)", [node([LINE], edit=random_balancer, is_wanted=lambda path: CONTROL or "after=the-new-9" in path)])
environment = {**os.environ, "TIDEWIRE_API": node([LINE], readyz=502)}
command = [sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "gateway", "--no-follow", "--patience", "0"]
verdicts.append(subprocess.run(command, env=environment, stdout=subprocess.DEVNULL).returncode == 0)
say(f"a gateway fails the question before the end (W182): ended with 0: {verdicts[-1]}")
with sqlite3.connect(ROOT / "the books have a payment twice (H65)") as doubled:
    doubled.execute("CREATE TABLE payments (payload BLOB PRIMARY KEY, id TEXT)")
    doubled.executemany("INSERT INTO payments VALUES (?, '')", [[bytes(299) + bytes([it])] for it in range(1 if CONTROL else 2)])
books("the books have a payment twice (H65)", [node([LINE])], "--sponsored")
sys.exit(not all(verdicts))
