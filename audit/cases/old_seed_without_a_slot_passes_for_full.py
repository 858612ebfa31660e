"""T84: A peer of 0.1.0 that merely has all its subscribers passes for full, and its newer peer then refuses all 404s and digests.

No fault, and no pool is anywhere near full. A node dials a seed of 0.1.0 ($TIDEWIRE_OLD) that has no free slot: by `--max-downstream 1`,
or with --crowd by the default of 24 and as many diallers. Every 3 s the node accepts one payment of a wallet whose clock is 3 s behind.
It is asked for a payment that nobody has made, stamped ten minutes ago, and for a digest. In the control the seed has a free slot.
"""

from harness import *

EARLIER, CROWD = os.environ["TIDEWIRE_OLD"], "--crowd" in sys.argv
slots = [] if CROWD else ["--max-downstream", "2" if CONTROL else "1"]
seed = Node("seed", "--no-discovery", *slots, listens=True, program=EARLIER).start()
others = [Node("other", "--no-discovery", seed, program=EARLIER).start() for _ in range(CROWD * (20 if CONTROL else 23))]
nodes = [Node("node", "--no-discovery", seed).start()]
need(until(lambda: all(it.is_ready() for it in NODES), 40))
node, ghost = nodes[0], make(created=now() - 600_000)
need(until(lambda: node.get(ghost) == 404))
began, paid_at, answers = time.time(), 0, []
while time.time() - began < 90:
    if time.time() - paid_at > 3.1:
        paid_at, _ = time.time(), node.pay(make(created=now() - 3000))
    answers.append((node.get(ghost), node.ask("/v1/digest")[0]))
    time.sleep(0.1)
need(until(lambda: seed.status()["transactions"] == node.status()["transactions"], 5), "something is missing")
refused = sum(it != (404, 200) for it in answers) / len(answers)
say(f"refused for {refused:.0%} of 90 s; unproven now: {node.status().get('unproven_ms')}")
sys.exit(1 if refused > 0.1 else 0)
