"""W1257: A node with a thin uplink accepts two bursts and dies, which leaves its peer a `held_alone` gap. That must outlast
the import of a copy that was made between the bursts, and the requests by which `tidewire import` of 0.3.0 says that it
has ended. The import of the folder itself must then end it. So must `forget gaps --of`, in a copy of the stopped peer.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, ROOT, Node, framed, id_of, make, need, now, say, until
from importing import run_import


def has_gap() -> bool:
    return "held_alone" in [it["cause"] for it in node.status()["gaps"]]


node = Node("node", "--no-discovery", listens=True).start()
other = Node("other", "--no-discovery", node).start()
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", node).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, other, holder)), 40))
time.sleep(6)
# With one stamp, the second burst does not change the claim.
stamp = now()
payments = holder.accepted([make(size=1000, created=stamp) for _ in range(900)])
time.sleep(1.5)
shutil.copytree(holder.folder, ROOT / "backup")
# By now its uplink may make it busy for clients.
payments += (later := [make(size=1000, created=stamp) for _ in range(125)])
need(holder.ask("/v1/imports", framed(later))[1].count(b'"accepted"') == 125, "the second burst was refused")
holder.kill()
need(len(payments) == 1025 and until(has_gap, 10), "there is no gap")
key = next(it["peer"] for it in node.status()["gaps"] if it["cause"] == "held_alone")

need(run_import(ROOT / "backup", node)[0] == 0)
time.sleep(1)
outlasts_backup = has_gap()
for ids in (payments[:1000], payments[1000:], payments[:0]):
    need(node.ask("/v1/imports/lacking", b"".join(bytes.fromhex(id_of(it)) for it in ids), "POST")[0] == 200)
time.sleep(1)
outlasts_list = has_gap()
node.stop()
shutil.copytree(node.folder, (copy := Node("copy")).folder)
left = []
for peer in "0" * 8, key[:8]:
    subprocess.run([BINARY, "forget", "gaps", "--of", peer, "--data-dir", copy.folder], check=False)
    left.append(any(key in it for it in copy.recorded_gaps()))
need(run_import(holder.folder, node.start())[0] == 0)
ends = until(lambda: not has_gap(), 5) and all(node.get(it) == 200 for it in payments)
say(f"the gap outlasts the backup: {outlasts_backup}, and an empty list: {outlasts_list}; the folder ends it: {ends}")
sys.exit(int(not (outlasts_backup and outlasts_list and ends and left == [True, False])))
