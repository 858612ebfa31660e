"""T72: One offer from a stranger that leaves at once stops all 404s and digests of a seed and its dialler, also after restarts.

A seed has one dialler (--diallers N: N of them, and N + 1 strangers that stay 4 s). A stranger offers one slice, delivers
nothing, and hangs up. With --control it offers nothing. 9969ad98 keeps the promise.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until
from peer import KEEP_ALIVE, Peer, message, offer

COUNT = int(sys.argv[sys.argv.index("--diallers") + 1]) if "--diallers" in sys.argv else 1


class Stranger(Peer):
    def heard(self, kind, fields):
        pass


seed = Node("seed", listens=True).start()
nodes = [seed] + [Node("dialler", seed).start() for _ in range(COUNT)]
answers = lambda: [(it.get(make()), it.ask("/v1/digest")[0], it.is_ready()) for it in nodes]
is_sound = lambda: set(answers()) == {(404, 200, True)}
need(until(is_sound), "they are not ready")
seed.pay(make())
time.sleep(5)
strangers = [Stranger(seed) for _ in range(1 if COUNT == 1 else COUNT + 1)]
time.sleep(0.2)
for it in strangers:
    it.send(message(KEEP_ALIVE) if CONTROL else offer([now() // 64 - 200], 50))
time.sleep(0.2 if COUNT == 1 else 4)
for it in strangers:
    it.socket.shutdown(2)
time.sleep(3)
has_ended = until(is_sound, 60, 0.5)
say("after the stranger has left (absent ID, digest, ready):", answers())
if not has_ended:
    say("debts:", str(seed.recorded_gaps())[:300])
    for it in nodes:
        it.stop(), it.start()
    until(is_sound, 40, 0.5)
    say("and after all have restarted:", answers())
sys.exit(0 if has_ended else 1)
