"""W163: `watch --from '10s ago'` turns the age into a time by its own machine's clock, and the node reads that by the node's. If the node's clock is the
earlier one, even well within `max-clock-error`, the start lies in the future: payments from before and from after the start are skipped without a word.

Two linked, ready nodes, no fault. The follower's machine is 40 s ahead; with --node it is right, and its node is 40 s behind. 20 payments are made in the
2 s before it starts and 50 in the 5 s after. A `watch --from now` runs beside it. With --control all clocks are right.
"""

from harness import *

ERROR_MS, is_node = 0 if CONTROL else 40_000, "--node" in sys.argv
core = Node("core", listens=True).start()
node = Node("followed", core).set_clock_error(-ERROR_MS if is_node else 0).start()
machine = Node("machine").set_clock_error(0 if is_node else ERROR_MS)
need(until(lambda: core.is_ready() and node.is_ready()))
pay = lambda count: [time.sleep(0.1) or core.pay(make()) for _ in range(count)]
watch = lambda name, *flags: spawn(BINARY, "watch", "--api", node.api, *flags, env=machine.environment, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w"))
before = pay(20)
need(until(lambda: all(map(node.holds, before))))
listing = watch("listing", "--from", "10s ago", "--no-follow")
watch("ago", "--from", "10s ago"), watch("now", "--from", "now")
time.sleep(1)
after = pay(50)
lacking = lambda name, paid: sum(it not in (ROOT / name).read_text() for it in paid)
need(until(lambda: not lacking("now", after)), "--from now did not give them")
# By then the start has come, and a last payment shows that the follower is alive.
if not until(lambda: not lacking("ago", before + after), 35, 0.5):
    last = pay(1)
    need(until(lambda: not lacking("ago", last), 10), "the follower gives nothing at all")
say(f"--no-follow ended with {listing.wait()}, and left out {lacking('listing', before)} of {len(before)}")
say(f"the follower skipped {lacking('ago', before)} of {len(before)} from before its start, and {lacking('ago', after)} of {len(after)} from after it. It said: {(ROOT / 'ago.errors').read_text()!r}")
sys.exit(bool(lacking("ago", before + after) or lacking("listing", before)))
