"""N56: A file that is put back by the runbook's new block is not served or relayed if the disk has no room for a second copy of it.

A node accepts payments while its peer is down, until its disk, a tmpfs, is full. It is stopped. Its largest segment is moved away to make room,
and the operator thinks better of it and puts it back, with the block that is read from $RUNBOOK. Node and peer are started.
In the control the file gets its own name, as the runbook said before. Needs `unshare`.
"""

import re

from harness import *

isolate()
RUNBOOK = pathlib.Path(os.environ.get("RUNBOOK", "docs/runbook.md"))
(block,) = [it for it in re.findall(r"```sh\n(.*?)```", RUNBOOK.read_text(), re.DOTALL) if "incoming" in it]

peer = Node("peer", "--no-discovery", listens=True)
node = Node("node", "--no-discovery", peer)
node.folder.mkdir()
run(f"mount -t tmpfs -o size=16m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
node.start()
paid = [it for _ in range(10) for it in node.accept([make(size=5000) for _ in range(100)])]
subprocess.run(f"cat /dev/zero > {node.folder}/filler; truncate -s -1M {node.folder}/filler", shell=True, stderr=subprocess.DEVNULL)
node.stop()
file = pathlib.Path(shutil.move(max(node.segments(), key=lambda it: it.stat().st_size), ROOT))
if CONTROL:
    shutil.copy(file, node.pool / "incoming").rename(node.pool / file.name)
else:
    subprocess.run(["bash", "-c", f"file={file}\n" + block.replace("/var/lib/tidewire", str(node.folder))], check=True)
peer.start(), node.start()
time.sleep(35)
here, there = [node.get(it) for it in paid], [peer.get(it) for it in paid]
say(f"of {len(paid)} OKs the node serves {here.count(200)} (else {set(here) - {200}}), and its peer {there.count(200)} (else {set(there) - {200}})")
say(node.ask("/readyz"))
sys.exit(0 if set(here + there) == {200} else 1)
