"""L10: A machine is frozen with its clocks, node and client for over a lifetime. On waking, before its links are back, the node accepts
a payment. The links come back, the clock is put right, and the payment is nowhere, well within a ttl of its OK.
The ttl is 40 s only so that the freeze is short. With --control the clocks go on through the same pause.
"""

import os
import signal
import struct
import sys
import time

from harness import CONTROL, ROOT, Node, Proxy, compile_library, make, need, now, say, until

FLAGS, PAUSE_S = ["--ttl", "40s", "--max-clock-error", "2s", "--no-discovery"], 50
clocks = os.open(ROOT / "clocks", os.O_WRONLY | os.O_CREAT)
os.pwrite(clocks, struct.pack("qq", 0, 0), 0)
peers = [Node("peer", *FLAGS, listens=True) for _ in range(3)]
for peer in peers:
    peer.start(*[it for it in peers if it is not peer])
is_up = True
lines = [Proxy(lambda peer=peer: peer.address if is_up else None) for peer in peers]
node = Node("frozen", *FLAGS, *lines)
node.environment.update(LD_PRELOAD=compile_library("halted_clocks"), HALTED_FOR=f"{ROOT}/clocks")
need(until(node.start().is_ready), "it is not ready")
time.sleep(3)
node.process.send_signal(signal.SIGSTOP)
began, is_up = time.time(), False
for line in lines:  # A frozen machine receives nothing.
    line.close()
time.sleep(PAUSE_S)
halted_ms = 0 if CONTROL else int((time.time() - began) * 1000)
os.pwrite(clocks, struct.pack("qq", halted_ms, 0), 0)
node.process.send_signal(signal.SIGCONT)
time.sleep(0.3)
code = node.submit(payment := make(created=now() - halted_ms))
accepted_at = time.time()
say("the submission:", code)
time.sleep(0.7)
is_up = True
time.sleep(3)
os.pwrite(clocks, struct.pack("qq", halted_ms, halted_ms), 0)
time.sleep(22)
answers = [it.get(payment) for it in [node, *peers]]
say(f"{time.time() - accepted_at:.0f} s later: GET {answers}")
is_lost = code == "accepted" and set(answers) != {200}
print(f"accepted payments lost: {int(is_lost)}")
sys.exit(int(is_lost))
