"""W2023. A node that is cut off files letters as its payments expire. Meanwhile the operator runs the runbook's line
`tidewire dead-letters --json --remove >>returned` again and again. Each letter must be handed back once.

With --pipe it runs just twice: `--format hex --remove` into a reader that takes a second, and then for the rest.
With --control the node has filed all its letters before the first run.
"""

import collections
import json
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

LIFE = ("--ttl", "10s", "--max-clock-error", "2s", "--no-discovery")
peer, node = Node("peer", *LIFE, listens=True).start(), Node("node", *LIFE)
node.start(peer)
need(until(node.is_ready))
peer.kill()
time.sleep(4)
payments: list[bytes] = []
began = time.time()
while time.time() < began + 10:
    payments += node.accepted([make() for _ in range(5)])
    time.sleep(0.05)
need(until(lambda: any(node.folder.glob("*.dead-letters"))))
time.sleep(14 if CONTROL else 2)

command = [BINARY, "dead-letters", "--data-dir", str(node.folder), "--remove"]
if "--pipe" in sys.argv:
    first = subprocess.Popen([*command, "--format", "hex"], stdout=subprocess.PIPE, text=True)
    time.sleep(1)
    letters = first.communicate()[0].split()
    need(first.returncode == 0, "the command failed")
    time.sleep(12)
    letters += subprocess.check_output([*command, "--format", "hex"], text=True).split()
    runs = 2
else:
    runs, began = 0, time.time()
    with open(ROOT / "returned", "a") as returned:
        while time.time() < began + 12:
            subprocess.run([*command, "--json"], stdout=returned, check=True)
            runs += 1
    letters = [json.loads(it)["id"] for it in (ROOT / "returned").read_text().splitlines()]
twice = sum(count > 1 for count in collections.Counter(letters).values())
say(f"{len(payments)} accepted; {runs} runs exited with 0 and gave {len(letters)} letters; {twice} came more than once")
need(len(set(letters)) == len(payments), "not all became letters")
sys.exit(int(twice > 0))
