"""N70: `adopt` checks nothing that has expired by the folder's time, which can be as far ahead as the clock.

A new node's clock is ten minutes ahead. It accepts one payment before its seed is up, so its reckoning is ahead too. The seed then refutes the
clock, and the node fetches, keeps and serves the network's payments, as the runbook says. One of them is invalid under a `ttl` of 90 s, so
`adopt` must refuse that. The clock is put right afterwards. With --control the clock is right throughout.
"""

from harness import *

AHEAD_MS, SHORT = 0 if CONTROL else 600_000, ["--ttl", "90s"]
seed = Node("seed", listens=True).start()
parent = make(created=now() - 100_000)
child = make([parent])
# Once its only peer disputes its clock, it is busy.
seed.accept([parent, child])
seed.stop()
node = Node("node", seed).set_clock_error(AHEAD_MS).as_if_told().start()
node.pay(make(created=now() + AHEAD_MS))
seed.start()
need(until(lambda: node.holds(child), 40), "the node did not fetch the payments")
time.sleep(2)
say("before the change it serves the child, and says:", node.status().get("not_ready"))
node.stop()
seed.stop()

adopt = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *SHORT], env=node.environment, capture_output=True, text=True)
say(f"adopt ends with {adopt.returncode}:", " ".join((adopt.stdout + adopt.stderr).split())[-170:])
if adopt.returncode != 0:
    sys.exit(0)

node.set_clock_error()
peer = Node("peer", *SHORT, listens=True).start()
node.start(*SHORT, peer)
time.sleep(15)
fresh = node.accepted([make() for _ in range(20)])
until(lambda: all(map(peer.holds, fresh)) and node.is_ready() and peer.is_ready(), 40, 0.5)
arrived, verdict = sum(map(peer.holds, fresh)), peer.submit(child)
say(f"GET of the child: {node.get(child)}; its peer calls it {verdict}, and has {arrived} of {len(fresh)} new OKs")
say("not ready:", node.status().get("not_ready"), "/", peer.status().get("not_ready"))
sys.exit(1 if arrived < len(fresh) or verdict == "invalid" and node.holds(child) else 0)
