"""W332: Behind nginx without keep-alive, the TypeScript follower takes a listing that a clean stop has broken off for the whole.

It ends as if at the node's end. Python's raises `Unavailable`. In the control nginx keeps connections alive.
"""

import contextlib
import socket
import subprocess
import sys
import time

import packages
from harness import CONTROL, ROOT, Node, Proxy, free_address, is_listening, make, need, spawn, until

SOURCES = {
    "python": """
import sys, time, tidewire
for page in tidewire.Follower(sys.argv[1:], follow=False, patience=3):
    print(len(page.transactions))
    time.sleep(3)
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower(process.argv.slice(2), { follow: false, patienceMs: 3000 })) {
  console.log(`${page.transactions.length}`);
  await new Promise((resolve) => setTimeout(resolve, 3000));
}
""",
}


class Thin(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(len(data) / 4e6)
                sink.sendall(data)
        self.close([source, sink])


is_kept = True
for language in packages.languages():
    for _ in range(3):
        node, address = Node("node").start(), free_address()
        line = Thin(lambda node=node: node.api)
        (ROOT / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {ROOT}/pid; events {{}}
        http {{ access_log off; keepalive_timeout {75 if CONTROL else 0};
            server {{ listen {address}; location / {{ proxy_pass http://{line.address}; proxy_http_version 1.1; proxy_buffering off; }} }} }}""")
        spawn("/usr/sbin/nginx", "-e", ROOT / "nginx.log", "-c", ROOT / "nginx.conf")
        need(until(lambda address=address: is_listening(address)))
        node.pay(make())
        process, lines = packages.start(language, SOURCES, address, stderr=subprocess.DEVNULL)
        need(until(lines))
        node.accept([make() for _ in range(20_000)])
        time.sleep(3.5)
        node.stop()
        status, count = process.wait(60), sum(int(it[0]) for it in lines())
        print(f"{language}: status {status} after {count} of 20001")
        is_kept &= status != 0 or count == 20_001
sys.exit(0 if is_kept else 1)
