"""W23: A full disk that copies on write cannot overwrite a file. What the node learns meanwhile is forgotten at a restart.

A limit of 0 on the size of files stands in for that. One node is shown a payment, and must not deny it once its holder has gone.
The other's peer refutes its clock, and it must not accept by that once it is alone. With --control both disks are sound.
"""

import resource
import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

holder, bystander, witness = (Node(name, "--no-discovery", listens=True) for name in ("holder", "bystander", "witness"))
shown, refuted = Node("shown", "--no-discovery", holder, bystander), Node("refuted", "--no-discovery", witness)
holder.start()
witness.set_clock_error(0).start()
for node in (shown, refuted):
    node.start(preexec_fn=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
    need(until(node.is_ready))
time.sleep(3)
for node in () if CONTROL else (shown, refuted):
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    need(until(lambda: node.submit(make()) == "busy"), "its disk is not full")  # noqa: B023
holder.pay(paid := make())
witness.set_clock_error(3 * 3_600_000)
time.sleep(10)
for node in (holder, witness, shown, refuted):
    node.kill()

code = refuted.start().submit(make())
bystander.start()
shown.start()
is_denied = until(lambda: shown.get(paid) == 404, 45, 0.2)
say(f"after the restart, what was shown gets {shown.get(paid)}, and a payment by the refuted clock {code}")
sys.exit(0 if code == "busy" and not is_denied else 1)
