"""H56: On a line of 1 Mbit/s, `submit` gives up on 100 payments of 20 kB that the line carries in 17 s, though its node is ready and idle.

It sends 64 at once, allows each 5 s with its upload, and then begins all of them again. The case fails if it does not end with
status 0 and an ID for each. With --control the payments have 4 kB and are 500, which is as many bytes.
With --get the line is 64 kbit/s the other way, and `get` asks for one payment of 60 kB (the control: 20 kB).
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, id_of, isolate, make, run, say, spawn

GET = "--get" in sys.argv
isolate()
node = Node("node").start()
run("ip link set lo mtu 1500")
run("tc qdisc add dev lo root handle 1: htb")
run(f"tc class add dev lo parent 1: classid 1:1 htb rate {'64kbit' if GET else '1mbit'}")
run(f"tc qdisc add dev lo parent 1:1 bfifo limit {'8kb' if GET else '64kb'}")
run(f"tc filter add dev lo parent 1: protocol ip u32 match ip {'sport' if GET else 'dport'} {node.api.split(':')[1]} 0xffff flowid 1:1")
pipes, began = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}, time.time()
if GET:
    payment = make(size=20_000 if CONTROL else 60_000)
    node.pay(payment)
    command = spawn(BINARY, "get", "--quiet", "--whole", "--api", node.api, id_of(payment), **pipes)
    printed, complaint = command.communicate(timeout=200)
    say(f"status {command.returncode} after {time.time() - began:.0f} s.", complaint.decode().strip())
    began = time.time()
    say(f"a plain request gets {node.get(payment)} in {time.time() - began:.0f} s")
    sys.exit(printed != payment)
count, size = (1000, 4000) if CONTROL else (70, 60_000)
(ROOT / "input").write_text("".join(f"{serial:0{size}}\n" for serial in range(count)))
command = spawn(BINARY, "submit", "--quiet", "--format", "lines", "--api", node.api, ROOT / "input", text=True, **pipes)
printed, complaint = command.communicate(timeout=300)
ids = [it for it in printed.split() if it != "-"]
say(f"status {command.returncode} after {time.time() - began:.0f} s, with {len(ids)} IDs of {count}.", *complaint.splitlines()[-2:])
say(f"the node is ready: {node.is_ready()}, and holds {node.status()['transactions']}")
sys.exit(command.returncode != 0 or len(ids) != count)
