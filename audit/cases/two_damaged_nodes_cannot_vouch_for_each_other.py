"""T1507: Both nodes of a network are killed, and each has another record of its newest segment damaged. Each gets that back from
the other. Neither gives a digest, since neither can tell that the other has not lost the same.

In the control only one is damaged.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until


def digests() -> list[int | None]:
    return [it.ask("/v1/digest")[0] for it in (first, second)]


first = Node("first", "--no-discovery", listens=True).start()
second = Node("second", "--no-discovery", first).start()
need(until(lambda: digests() == [200, 200]))
payments = first.accept([make() for _ in range(100)])
second.pay(make())
time.sleep(2)
first.kill()
second.kill()
first.damage(payments[30])
if not CONTROL:
    second.damage(payments[60])
first.start()
second.start()
is_over = until(lambda: digests() == [200, 200], 20, 0.5)
say("digests:", digests(), "; held:", [it.status()["transactions"] for it in (first, second)])
sys.exit(int(not is_over))
