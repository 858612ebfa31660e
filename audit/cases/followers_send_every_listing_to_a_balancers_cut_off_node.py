"""N1422: Behind nginx, which takes two nodes in turn, a package's follower cannot end while one is cut off.

Each page comes from the sound node and has admissions, so a listing is to check the end, and the other node refuses
that. It repeats while payments keep coming, here 600 a second. A follower that has a backlog does not even give up.
With --control both nodes are linked. It needs nginx.
"""

import os
import shutil
import subprocess
import sys
import threading
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, free_address, is_listening, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
for page in tidewire.Follower([sys.argv[1]], follow=False, patience=10):
    pass
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower([process.argv[2]], { follow: false, patienceMs: 10_000 }));
""",
}

os.environ["PATH"] += ":/usr/sbin"
need(program := shutil.which("nginx"), "there is no nginx")
languages, sound = packages.languages(), Node("sound", "--no-discovery", listens=True).start()
targets = [sound.address]
line = Proxy(lambda: targets[0] if targets else None)
other, peer = Node("other", "--no-discovery", line).start(), Node("peer", sound).start()
need(until(lambda: other.is_ready() and peer.is_ready()))
if not CONTROL:
    targets.clear()
    line.close()
    need(until(lambda: not other.is_ready()))

address = free_address()
site = f"upstream nodes {{ server {sound.api}; server {other.api}; }}"
site += f"server {{ listen {address}; proxy_http_version 1.1; location / {{ proxy_pass http://nodes; }} }}"
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {site} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: is_listening(address), 10), "nginx did not start")


def keep_paying() -> None:
    while True:
        sound.batch([make() for _ in range(3)])
        time.sleep(0.005)


threading.Thread(target=keep_paying, daemon=True).start()
is_kept = True
for language in languages:
    (follower, _), began = packages.start(language, SOURCES, address, stderr=subprocess.DEVNULL), time.time()
    until(lambda it=follower: it.poll() is not None, 30)
    say(f"{language}: status {follower.poll()} after {time.time() - began:.0f} s")
    is_kept &= follower.poll() == 0
    follower.kill()
sys.exit(0 if is_kept else 1)
