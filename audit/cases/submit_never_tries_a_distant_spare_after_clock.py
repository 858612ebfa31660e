"""T319: `submit --whole` never offers a payment to a sound spare that takes 1.2 s to answer, once its first node has said `clock`.

The first node's clock is a minute ahead, which is allowed, and the payment was signed 70 s ago. The glance that now comes before
such a try has 1 s, where a node is promised 5. With --lone the payment is new, and the first node is alone and ten minutes ahead.
In the control the spare is near.
"""

import subprocess
import sys

from delay import Line
from harness import BINARY, CONTROL, Node, id_of, make, need, now, say, until

is_lone = "--lone" in sys.argv
spare = Node("spare", "--no-discovery", listens=True).start()
first = Node("first", "--no-discovery", *([] if is_lone else [spare])).set_clock_error(600_000 if is_lone else 60_000).start()
need(is_lone or until(lambda: first.is_ready() and spare.is_ready()))
line = Line(lambda: spare.api)
line.delay_s = 0 if CONTROL else 0.6
payment = make(created=now() - (0 if is_lone else 70_000))
need(until(lambda: first.submit(payment) == "clock", 10, 0.5), "the first node does not say `clock`")
command = [BINARY, "submit", "--whole", "-f", "hex", "--patience", "20s", f"--api={first.api},{line.address}"]
done = subprocess.run(command, input=f"{payment.hex()}\n", capture_output=True, text=True, check=False)
say(f"status {done.returncode}:", done.stderr.splitlines()[-2:])
need(spare.submit(payment) == "accepted", "the spare does not take it either")
sys.exit(0 if done.stdout.strip() == id_of(payment) else 1)
