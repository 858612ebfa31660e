"""L64: After its second fix, a plain rename into place, which the README calls safe, destroys later OKs once the disk has been full for a few seconds.

The growing segment is moved to another file system, and the node writes it again with 50 more OKs. Something else fills the disk for 8 s. Long after there is room again,
the node is stopped and the file is renamed into place. With --pool the disk is never full, but the pool is seven eighths full. In the control there is always room.
"""

from harness import *

isolate()
node = Node("node", "--max-pool-size", "64MiB")
node.folder.mkdir()
run(f"mount -t tmpfs -o size=100m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
node.start()
if "--pool" in sys.argv and not CONTROL:
    while len(node.accepted([make(size=20_000) for _ in range(10)])) and sum(it.stat().st_size for it in node.segments()) < 56 << 20:
        pass
paid = node.accept([make() for _ in range(50)])
file = node.segments()[-1]
shutil.move(file, ROOT / "away")
paid += node.accept([make() for _ in range(50)])
need(until(file.exists))
time.sleep(2)
if "--pool" not in sys.argv and not CONTROL:
    subprocess.run(f"cat /dev/zero > {node.folder}/filler", shell=True, stderr=subprocess.DEVNULL)
    say("on the full disk:", set(node.batch([make(size=20_000) for _ in range(10)])))
time.sleep(8)
(node.folder / "filler").unlink(missing_ok=True)
time.sleep(8)
node.pay(make())
node.stop()
say([(it.name, it.stat().st_blocks) for it in node.pool.glob(file.stem + "*")])
shutil.copy(ROOT / "away", node.pool / "incoming")
(node.pool / "incoming").rename(file)
node.start()
time.sleep(7)
answers = [node.get(it) for it in paid]
say({it: answers.count(it) for it in set(answers)}, "ready:", node.is_ready())
sys.exit(0 if set(answers) == {200} else 1)
