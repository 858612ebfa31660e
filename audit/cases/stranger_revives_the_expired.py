"""W11: A stranger that is the first to tell a restarted node the time has it serve what expired while it was down.

`Clock::believe` falls back to the reckoning, and stays there after an honest outbound peer has confirmed the wall
clock.

With --control the stranger tells the true time. It fails if the expired payment is served 5 s after the honest link
is up.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, now, say, until
from peer import KEEP_ALIVE, PROBE, Peer, message, number

Node.timeout_s = 120

flags = ["--ttl", "30s", "--max-clock-error", "2s"]
honest = Node("node", *flags, listens=True).start()
victim = Node("node", *flags, honest, listens=True).start()
assert until(victim.is_ready, 20)
payment = make(payload=390)
assert victim.submit(payment) == "accepted"
victim.process.terminate(), victim.process.wait()
time.sleep(45)

# The honest peer is 0.3 s farther away than the stranger.
honest.process.send_signal(signal.SIGSTOP)
victim.launch()
assert until(lambda: victim.ask("/healthz")[0] == 200, 10) and not victim.holds(payment)
stranger = Peer(victim, ttl_ms=30_000, error_ms=2000)
stranger.heard = lambda *_: None
stranger.send(message(PROBE, number(now() if CONTROL else 0)))
time.sleep(0.3)
honest.process.send_signal(signal.SIGCONT)
assert until(lambda: victim.status()["peers"]["outbound"] == 1, 10)
began = time.time()
until(lambda: stranger.send(message(KEEP_ALIVE)) or not victim.holds(payment), 60)
say(f"the expired payment was served for {time.time() - began:.0f} s after the honest link was up")
sys.exit(time.time() - began > 5)
