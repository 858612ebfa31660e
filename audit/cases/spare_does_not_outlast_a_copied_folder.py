"""L64: A spare that is only a second name does not outlast a copy of the folder, and renaming the file into place then destroys later OKs again.

The growing segment is moved away, and the node writes it again with 50 more OKs. The stopped node's folder is moved to another disk by `cp -r`, and runs there.
It is stopped, and the file is renamed into place. In the control the folder is copied by `cp -a`, which keeps links.
"""

from harness import *

node = Node("node").start()
paid = node.accept([make() for _ in range(50)])
file = node.segments()[0]
shutil.copy(file, ROOT / "away")
file.unlink()
paid += node.accept([make() for _ in range(50)])
need(until(file.exists))
time.sleep(2)
node.stop()
node.folder.rename(ROOT / "old")
run(f"cp {'-a' if CONTROL else '-r'} {ROOT / 'old'} {node.folder}")
node.start()
time.sleep(7)
node.stop()
say(sorted(it.name for it in node.pool.glob(file.stem + "*")))
(ROOT / "away").rename(file)
node.start()
time.sleep(7)
answers = [node.get(it) for it in paid]
say({it: answers.count(it) for it in set(answers)}, "ready:", node.is_ready())
sys.exit(0 if set(answers) == {200} else 1)
