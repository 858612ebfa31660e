"""N1606: Behind nginx, which takes three nodes of 0.3.0 in turn, Python's follower cannot end while one is cut off.

Their listings have no last line, so it needs a page, a listing and a page from sound nodes in a row. The package of
0.3.0 needed two in a row. Payments keep coming. With --control all three are linked. It needs nginx.
"""

import os
import shutil
import subprocess
import sys
import threading
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, free_address, is_listening, make, need, say, spawn, until

SOURCE = """
import sys, tidewire
for page in tidewire.Follower([sys.argv[1]], follow=False, patience=10):
    pass
"""

need(old := os.environ.get("TIDEWIRE_0_3_0"), "TIDEWIRE_0_3_0 must name that release")
need(program := shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin"), "there is no nginx")
one = Node("one", "--no-discovery", listens=True, program=old).start()
targets = [one.address]
line = Proxy(lambda: targets[0] if targets else None)
two, three = (Node("node", "--no-discovery", it, program=old).start() for it in (one, line))
need(until(lambda: two.is_ready() and three.is_ready()))
if not CONTROL:
    targets.clear()
    line.close()
    need(until(lambda: not three.is_ready()))

address = free_address()
site = f"upstream nodes {{ server {one.api}; server {two.api}; server {three.api}; }}"
site += f"server {{ listen {address}; proxy_http_version 1.1; location / {{ proxy_pass http://nodes; }} }}"
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {site} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: is_listening(address), 10), "nginx did not start")


def keep_paying() -> None:
    while True:
        one.batch([make() for _ in range(3)])
        time.sleep(0.01)


threading.Thread(target=keep_paying, daemon=True).start()
time.sleep(1)
follower, _ = packages.start("python", {"python": SOURCE}, address, stderr=subprocess.DEVNULL)
until(lambda: follower.poll() is not None, 30)
say(f"the follower's status is {follower.poll()}")
sys.exit(0 if follower.poll() == 0 else 1)
