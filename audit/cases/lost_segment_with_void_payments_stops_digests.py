"""H1505: Three linked nodes hold the payments of two sponsors, and one sponsor is revoked. One node is stopped,
and a segment of its pool is cut short, or with --removed removed. It gets every sound payment back from its peers. But
it goes on waiting for the void ones, which no peer sends. No node of the three gives a digest until they expire.

It is not T706: the node had accepted none of them, and both peers still hold them all. In the control nothing is
revoked.
"""

import os
import sys
import time

from harness import CONTROL, Node, need, now, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

FLAGS = ("--owner", OWNER, "--no-discovery")


def digests() -> list[int | None]:
    return [it.ask("/v1/digest")[0] for it in (first, victim, third)]


def all_give_digests() -> bool:
    return set(digests()) == {200}


first = Node("first", *FLAGS, listens=True).start()
victim = Node("victim", *FLAGS, first, listens=True).start()
third = Node("third", *FLAGS, first, victim).start()
need(until(all_give_digests, 30, 0.2))
leaked, sound = Sponsor("leaked").start(first.api), Sponsor("sound").start(first.api)
first.accept([leaked.one_payment(), sound.one_payment()])
for _ in range(10):
    for sponsor in (leaked, sound):
        first.accept(sponsor.endorse([draft(now() + 1500) for _ in range(20)]))
    time.sleep(0.1)
need(first.status()["transactions"] > 300)
time.sleep(3)
if not CONTROL:
    tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", leaked.key, "--api", first.api)
need(until(all_give_digests, 30, 0.2))

need(victim.stop() == 0)
victim.start()
time.sleep(3)
need(victim.stop() == 0)
segment = max(victim.segments(), key=lambda it: it.stat().st_size)
if "--removed" in sys.argv:
    segment.unlink()
else:
    os.truncate(segment, segment.stat().st_size // 3)
victim.start()
is_kept = until(all_give_digests, 60, 1)
views = {it.ask("/v1/digest?partial=true")[1] for it in (first, victim, third)}
say(f"digests: {digests()}; the pools {'agree' if len(views) == 1 else 'differ'}; {victim.status()['may_lack']}")
sys.exit(int(not is_kept))
