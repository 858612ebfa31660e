"""W160: `--from now` skips payments behind a load balancer whose nodes are of 0.1.0, if their clocks differ.

It is the case of W148, with `watch` and two nodes of $TIDEWIRE_OLD. In the control their clocks agree.
"""

from harness import *

old = os.environ["TIDEWIRE_OLD"]
core = Node("core", listens=True, program=old).start()
ahead = Node("ahead", core, program=old).set_clock_error(0 if CONTROL else 10_000).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(3)


class Balanced:
    """Gives each request for the status to the node that is ahead, and the rest to the other. Each takes over a second."""

    request = b""
    connect = classmethod(lambda it, timeout: (ahead if "status" in str(it.request) else core).connect(timeout))


def pass_on(line):
    Balanced.request = line
    time.sleep(1.1)


balancer = Gateway(Balanced, pass_on)
spawn(BINARY, "watch", "--from", "now", env={**os.environ, "TIDEWIRE_API": balancer.api}, stdout=open(ROOT / "given", "w"))
time.sleep(2)
paid = [time.sleep(0.1) or core.pay(make()) for _ in range(150)]
lacking = lambda: [it for text in [(ROOT / "given").read_text()] for it in paid if it not in text]
until(lambda: not lacking(), 20, 1)
say(f"{len(lacking())} of {len(paid)} were never given")
sys.exit(bool(lacking()))
