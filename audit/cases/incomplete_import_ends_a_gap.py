"""W1256: A node with a thin uplink accepts a burst and dies, which leaves its peer a `held_alone` gap. As the runbook says, its folder
is imported there. The peer's disk is full just then, so the import ends with 1, and again when it is repeated. Once there is room the gap
is gone, though nothing has been imported, and the peer and its own peer give 404 and a digest without hundreds of accepted payments.

With --damaged the disk has room, and one record of the folder is damaged. The import ends with 3, and the gap is gone too.
With --one-file the operator begins with the folder's newest segment, which is sound.

In the control the import is not repeated, or with the other flags not made.
"""

import atexit
import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, CONTROL, Node, isolate, make, need, run, say, until


def causes() -> list[str]:
    return [it["cause"] for it in node.status()["gaps"]]


def import_from(path: Path) -> int:
    status = subprocess.run([BINARY, "import", path, "--api", node.api], check=False).returncode
    say("the import ends with", status, "; gaps:", causes())
    return status


isolate()
for _ in range(6):
    node = Node("node", "--no-discovery", listens=True)
    node.folder.mkdir()
    run(f"mount -t tmpfs -o size=32m none {node.folder}")
    atexit.register(run, f"umount --lazy {node.folder}")
    other = Node("other", "--no-discovery", node.start()).start()
    holder = Node("holder", "--no-discovery", "--max-upload", "100kB", "--max-pool-size", "64MiB", node).start()
    need(until(lambda nodes=(node, other, holder): all(it.get(make()) == 404 for it in nodes), 40))
    time.sleep(6)
    payments = holder.accepted([make(size=4000) for _ in range(700)])
    time.sleep(1.3)
    holder.kill()
    time.sleep(3)
    if len(payments) == 700 and causes() == ["held_alone"]:
        break
    [it.kill() for it in (node, other)]
need(node.process.poll() is None, "the holder left other gaps too")
need(node.get(payments[140]) == 503, "the gap does not cover the burst")

if "--damaged" in sys.argv:
    holder.damage(payments[140])
    need(CONTROL or import_from(holder.folder) == 3)
elif "--one-file" in sys.argv:
    (newest,) = [it for it in holder.segments() if payments[-1] in it.read_bytes()]
    need(CONTROL or import_from(newest) == 0)
else:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
    need(until(lambda: "busy" in node.batch([make(size=4000) for _ in range(100)]), 20), "the disk is not full")
    for _ in range(1 if CONTROL else 2):
        need(import_from(holder.folder) == 1)
    (node.folder / "ballast").unlink()

until(lambda: node.get(make(created=int.from_bytes(payments[0][1:9], "big"))) == 404, 20, 0.5)
denied = [sum(it.get(payment) == 404 for payment in payments[::7]) for it in (node, other)]
say("of 100 accepted payments, the node and its peer deny", denied, "; gaps:", causes(), "; digest:", node.ask("/v1/digest")[0])
sys.exit(int(any(denied)))
