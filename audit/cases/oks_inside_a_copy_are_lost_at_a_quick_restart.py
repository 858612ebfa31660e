"""L57: the node finds that its active file is too long, writes inside it all the same, and confirms that.

As in L55, a backup is restored, and the replaced folder's sealed segment is copied over the running node's empty one. After the copy has
ended, the node confirms one batch, and is stopped at once (with --kill, killed). In the control it has a second to mend the file first.
"""

from harness import *

node = Node("node").start()
node.accept([make() for _ in range(10)])
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
node.start().accept([make() for _ in range(1000)])
node.stop()
file = ROOT / "replaced" / node.segments()[-1].name
node.start()
time.sleep(3)
node.stop()
node.pool.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.pool)
node.start()
need((node.pool / file.name).stat().st_size == 0)
run(f"cp {file} {node.pool}/")
accepted = node.accept([make() for _ in range(5)])
time.sleep(1 if CONTROL else 0)
node.kill() if "--kill" in sys.argv else node.stop()
node.start()
need(until(node.is_ready))
time.sleep(7)
answers = [node.get(it) for it in accepted]
say(f"5 OKs that were given after the copy get {answers}; ready: {node.is_ready()}")
sys.exit(0 if set(answers) == {200} else 1)
