"""All: During an upgrade a full node must still carry payments both ways between its two peers, which have no other link.

The three are of this release and of $TIDEWIRE_OLD, in each mixed arrangement.
"""

import os
import sys

from harness import BINARY, Node, make, need, say, until

NEW, OLD = BINARY, os.environ["TIDEWIRE_OLD"]


def is_carried(left_program: str, middle_program: str, right_program: str) -> bool:
    middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", listens=True, program=middle_program).start()
    left, right = (Node("end", "--no-discovery", middle, program=it).start() for it in (left_program, right_program))
    need(until(lambda: all(it.is_ready() for it in (left, middle, right))), "they are not ready")
    for _ in range(10):
        left.accept([make(size=50_000) for _ in range(50)])
    need(until(lambda: middle.submit(make()) == "busy" and not middle.is_ready()), "the pool in the middle did not fill")
    lefts, rights = (end.accept([make() for _ in range(100)]) for end in (left, right))
    has_crossed = until(lambda: all(map(right.holds, lefts)) and all(map(left.holds, rights)), 60, 0.5)
    say(["old" if it == OLD else "new" for it in (left_program, middle_program, right_program)], "crossed:", has_crossed)
    for node in left, middle, right:
        node.kill()
    return has_crossed


arrangements = [(OLD, NEW, OLD), (OLD, NEW, NEW), (NEW, OLD, NEW), (NEW, OLD, OLD)]
sys.exit(0 if all(is_carried(*it) for it in arrangements) else 1)
