"""T305: `verify` says "Sound" after each of these: a flipped bit in `pool/lost` or in a `*.count`, or a removed `state`.

With --roll that file is zeroed instead. In the control the bit is flipped in `pool/synced`.
"""

import pathlib
import shutil
import subprocess
import sys
from collections.abc import Callable

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until


def flip(path: pathlib.Path) -> None:
    data = bytearray(path.read_bytes())
    data[6] ^= 1
    path.write_bytes(data)


def zero(path: pathlib.Path) -> None:
    path.write_bytes(bytes(path.stat().st_size))


def verify(folder: pathlib.Path) -> int:
    return subprocess.run([BINARY, "verify", "--data-dir", folder], capture_output=True, check=False).returncode


node = Node("node", "--max-pool-size", "64MiB").start()
paid = node.accept([make(size=1000) for _ in range(6000)])
need(until(lambda: len(list(node.pool.glob("*-*.segment"))) >= 2))
node.stop()
node.damage(paid[5])
node.start().get(paid[5])
until((node.pool / "lost").exists, 15)
node.stop()
need(verify(node.folder) == 0, "the folder is not sound to begin with")
faults: list[tuple[str, Callable[[pathlib.Path], None]]] = [("pool/synced", flip)]
if "--roll" in sys.argv and not CONTROL:
    faults = [("pool/roll", zero)]
elif not CONTROL:
    faults = [("pool/lost", flip), ("pool/*.count", flip), ("state", pathlib.Path.unlink)]
overlooked = 0
for number, (pattern, fault) in enumerate(faults):
    copy = pathlib.Path(shutil.copytree(node.folder, ROOT / f"copy-{number}"))
    for path in sorted(it for it in copy.glob(pattern) if it.stat().st_size)[:1]:
        fault(path)
        say(f"{fault.__name__} {path.name}: verify exits with", status := verify(copy))
        overlooked += status == 0
sys.exit(int(overlooked > 0))
