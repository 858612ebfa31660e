"""N68: With the first form of the slow lane, sound lines of `submit --whole` are refused if they follow a stale chain, and a parent is not found at the first look.

Default settings, healthy nodes, no fault. The input begins with a stale payment and its 500 descendants. 10 s later come 2,000 sound payments,
parents first, each the child of one of the 200 before it. The address is a TCP balancer that takes two linked nodes in turn.
With --one-node there is no balancer, and the first sound payment's parent is paid at the other node at that moment. With --control the chain's first payment is fresh.
"""

import random

from harness import *

core = Node("core", listens=True).start()
node = Node("node", core).start()
need(until(lambda: core.is_ready() and node.is_ready()))
is_direct, turn = "--one-node" in sys.argv, itertools.cycle([core.api, node.api])
api = node.api if is_direct else Proxy(lambda: next(turn)).address
files = {"stdout": open(ROOT / "output", "w"), "stderr": open(ROOT / "errors", "w")}
submit = spawn(BINARY, "submit", "--api", api, "--whole", "--format", "hex", "--quiet", stdin=subprocess.PIPE, text=True, **files)
send = lambda lines: (submit.stdin.write("".join(it.hex() + "\n" for it in lines)), submit.stdin.flush())
chain = [make(size=100, created=now() - (0 if CONTROL else 300_000))]
for _ in range(500):
    chain.append(make(chain[-1:], size=100))
send(chain)
time.sleep(10)
elsewhere = make()
sound = [make([elsewhere] if is_direct else [])]
for _ in range(1999):
    sound.append(make([random.choice(sound[-200:])]))
threading.Timer(0.5, core.pay, [elsewhere]).start()
send(sound), submit.stdin.close()
need(until(lambda: submit.poll() is not None, 240, 0.5), "it did not end")
refused = (ROOT / "output").read_text().split()[len(chain) :].count("-")
errors = (ROOT / "errors").read_text().splitlines()
say(f"{refused} of the {len(sound)} sound lines were refused. The node holds {node.status()['transactions']}.", *errors[len(chain) : len(chain) + 1])
sys.exit(bool(refused))
