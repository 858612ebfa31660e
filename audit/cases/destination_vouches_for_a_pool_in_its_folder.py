"""L101: a retired node's pool is moved to the successor's volume, and imported from there. The import takes the successor's own
`state`, `network` or label for the source's, calls living payments expired, and exits with 0.

In the form `clock` the successor has no seed, and its machine is three hours ahead. In the others all clocks are right, and it has a shorter
`ttl`: the pool has no label, as one of 0.1.0, or a segment lies in another node's `pool`, and is imported alone or with that.
In the control the source lies in any other folder.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, say

SHORT: list[str] = ["--ttl", "10s", "--max-clock-error", "2s"]


def lost_by(form: str) -> int:
    source = Node("source").start()
    payments = source.accept([make() for _ in range(100)])
    source.stop()
    flags = [] if form == "clock" else [*SHORT, Node("seed", *SHORT, listens=True).start()]
    successor = Node("successor", *flags).set_clock_error(3 * 3_600_000 if form == "clock" else 0).start()
    successor.accept([make(created=successor.status()["time_ms"])])
    host = Node("host", *flags).start() if form == "mixed" else successor
    time.sleep(15)
    if form in ("file", "mixed"):
        segment = max(source.segments(), key=lambda it: it.stat().st_size)
        path = segment.rename((ROOT if CONTROL else host.pool) / segment.name)
    else:
        path = source.pool.rename((ROOT if CONTROL else host.folder) / f"pool.{form}")
    if form == "unlabelled":
        next(path.glob("*.label")).unlink()
    if form == "mixed" and not CONTROL:
        host.stop()
        path = host.pool
    command = [BINARY, "import", path, "--api", successor.api]
    status = subprocess.run(command, env=successor.environment, timeout=90, check=False).returncode
    if status == 0:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    successor.stop()
    lost = 0 if path.exists() else sum(not successor.holds_on_disk(it) for it in payments)
    say(f"{form}: the import exits with {status}; of {len(payments)} accepted payments, on no disk: {lost}")
    return lost


sys.exit(sum(map(lost_by, ["clock", "unlabelled", "file", "mixed"])) > 0)
