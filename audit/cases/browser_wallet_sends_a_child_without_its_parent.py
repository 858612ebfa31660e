"""W313: `wallet.html` leaves the parent out of a payment that "spends the change of the last one", if that has not been answered yet.

The node's peer is paused, so the first answer waits for a receipt. The second payment is made 2 s after the first. In the control
the peer runs. It needs `chromium`.
"""

import base64
import json
import shutil
import signal
import subprocess
import sys

from harness import CONTROL, ROOT, Node, free_address, id_of, is_listening, need, spawn, until

need(shutil.which("chromium"), "chromium is not installed")
site, pages, silent = free_address(), ROOT / "pages", {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
peer = Node("peer", listens=True).start()
node = Node("node", peer, "--api-allow-origin", f"http://{site}").start()
pages.mkdir()
shutil.copy("examples/wallet.html", pages)
(pages / "user.html").write_text(f"""<script>
function use(page) {{
  const pay = (words) => {{ page.querySelector("input").value = words; page.querySelector("button").click(); }};
  pay("Ada pays Ben 10");
  setTimeout(() => {{ page.querySelector("#spends").click(); pay("Ada pays Cy 4"); }}, 2000);
}}
</script><iframe src="wallet.html?node=http://{node.api}" onload="use(this.contentDocument)"></iframe>""")
host, port = site.split(":")
spawn(sys.executable, "-m", "http.server", "--bind", host, "--directory", pages, port, **silent)
need(until(lambda: node.is_ready() and is_listening(site)))
if not CONTROL:
    peer.process.send_signal(signal.SIGSTOP)
flags = ["--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-port=0", "--no-proxy-server"]
flags += [f"--user-data-dir={ROOT}/browser", f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}"]
browser = spawn("chromium", *flags, f"http://{site}/user.html", **silent)
has_paid = until(lambda: node.status()["transactions"] == 2, 40)
browser.terminate()
browser.wait()
need(has_paid, "the wallet has not paid twice")
lines = node.ask("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines()
first, second = (base64.b64decode(json.loads(line)["body"]) for line in lines)
print(f"the second payment names {second[9]} parents")
sys.exit(int(second[10:50].hex() != id_of(first)))
