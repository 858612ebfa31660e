"""L71: A node that starts on a folder that has just been moved or restored never syncs the files that it finds. A loss of power then takes even its new OKs.

A stopped node's folder is moved to a new ext4 volume with a plain `mv`, or with --tar restored there by `tar`. The node starts, and accepts 50 new payments, children of
old ones, and 50 repeats. Then the volume loses power (EXT4_IOC_SHUTDOWN, without flushing), before Linux has written the copy back by itself, which takes 30 s.
In the control the operator runs `sync` before the start. With --format only the file `format` is synced, which shows the loss of the segments alone.

Needs root, `unshare`, `mkfs.ext4` and a loop device. The volume is an image of the case's own, mounted where nobody else sees it.
"""

import fcntl

import harness
from harness import *

if "IS_ISOLATED" not in os.environ:
    harness._clean_up()
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IS_ISOLATED": "1"})
os.environ["PATH"] += ":/usr/sbin:/sbin"
volume = ROOT / "volume"
volume.mkdir()
run(f"truncate -s 64M {volume}.image")
run(f"mkfs.ext4 -q {volume}.image")
run(f"mount -o loop {volume}.image {volume}")
atexit.register(run, f"umount -l {volume}")

node = Node("node").start()
old = node.accept([make() for _ in range(100)])
node.stop(), node.start(), time.sleep(2), node.stop()  # So that their segment is sealed, as nearly all are.
if "--tar" in sys.argv:
    run(f"tar -cf {ROOT}/backup.tar -C {ROOT} {node.folder.name}")
    run(f"tar -xf {ROOT}/backup.tar -C {volume}")
else:
    run(f"mv {node.folder} {volume}")
node.folder = volume / node.folder.name
CONTROL and run(f"sync -f {volume}")
"--format" in sys.argv and run(f"sync {node.folder}/pool/format")

node.start()
new = node.accept([make([parent]) for parent in old[:50]])
node.accept(old[50:])
time.sleep(5)

need(os.path.ismount(volume))
handle = os.open(volume, os.O_RDONLY)
fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
os.close(handle)
node.kill()
run(f"umount {volume}")
run(f"mount -o loop {volume}.image {volume}")
say({it.name: it.stat().st_size for it in sorted((node.folder / "pool").iterdir()) if it.suffix in ("", ".segment")})

node.launch()
until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200)
time.sleep(1)
say(node.log.read_text().splitlines()[-1])
lost = [sum(not node.holds(it) for it in some) for some in (new, old[:50], old[50:])]
say(f"running: {node.process.poll() is None}; lost of 50 each, the new ones, their parents, and the repeats: {lost}")
node.kill()
sys.exit(1 if any(lost) else 0)
