"""N7: The first of two name servers is down, so each look-up takes the resolver's 5 s, and then succeeds. The node
gives a dial 2.5 s, look-up included, and throws the late answer away. So it never reaches a seed that is given by
name, and its payments never leave. With --control both name servers answer. It needs `unshare -Urnm`, `ip` and a
binary that is linked to glibc.
"""

import socket
import struct
import subprocess
import sys
import threading
import time

from harness import CONTROL, HOST, ROOT, Node, isolate, make, need, until

isolate()


def name_server(ip, answers):
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((ip, 53))
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(HOST) if question[-4:-2] == b"\0\1" else b""
        if answers:
            server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(record), 0, 0) + question + record, client)


for ip, answers in (("127.0.53.1", CONTROL), ("127.0.53.2", True)):
    threading.Thread(target=name_server, args=(ip, answers), daemon=True).start()
(ROOT / "resolv.conf").write_text("nameserver 127.0.53.1\nnameserver 127.0.53.2\n")
subprocess.run(["mount", "--bind", ROOT / "resolv.conf", "/etc/resolv.conf"], check=True)
seed = Node("seed", "--listen", f"{HOST}:7400").start()
began_at = time.time()
socket.create_connection(("seed.example.org", 7400)).close()
print(f"another program reaches the seed by its name in {time.time() - began_at:.1f} s")

node, payment = Node("node", "--seed", "seed.example.org:7400").as_if_told().start(), make()
need(node.accepted([payment]), "the payment was refused")
has_come = until(lambda: seed.holds(payment), 90)
print(
    "the payment has reached the seed"
    if has_come
    else f"after 90 s the seed answers {seed.get(payment)} for the payment"
)
print("/readyz:", node.ask("/readyz")[1].decode())
sys.exit(int(not has_come))
