"""W191: `adopt` mends the damage that it meets without a word, calls a damaged payment expired, and leaves no sign of the loss.

A stopped node's folder has one flipped bit and one removed segment, and `verify` says so. The operator changes the `ttl` to a longer one as the
runbook says. Somebody must be told of the damage: by `adopt`, by the node's log, by `tidewire_pool_damage_total`, or by `verify`.
With --control the node is started without the change.
"""

import re

from harness import *

LONGER = [] if CONTROL else ["--ttl", "3h"]
node, runs = Node("node"), []
for _ in range(3):
    runs.append(node.start().accept([make() for _ in range(300)]))
    time.sleep(1.5)
    node.stop()
node.segments()[0].unlink()
node.damage(runs[1][100])
verify = lambda: subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True).returncode
need(verify() == 3, "verify finds no damage")

said, expired = "", 0
if not CONTROL:
    adopt = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *LONGER], capture_output=True, text=True)
    said = " ".join((adopt.stdout + adopt.stderr).split())
    say(f"adopt ends with {adopt.returncode}: {said[-130:]}")
    if adopt.returncode != 0:
        sys.exit(0)
    expired = int(re.search(r"node runs: (\d+)", said)[1])

node.log.write_text("")
node.start(*LONGER)
time.sleep(2)
gone = sum(not node.holds(it) for run in runs for it in run)
time.sleep(2)
counted = float(re.search(r"^tidewire_pool_damage_total (\S+)", node.ask("/metrics")[1].decode(), re.MULTILINE)[1])
node.stop()
logged, verdict = node.log.read_text().count("ERROR"), verify()
say(f"{gone} of 900 OKs are gone; errors logged: {logged}; tidewire_pool_damage_total: {counted:.0f}; verify: {verdict}; called expired: {expired}")
is_told = bool(re.search("damage|missing", said)) or logged or counted or verdict == 3
sys.exit(0 if is_told and not expired else 1)
