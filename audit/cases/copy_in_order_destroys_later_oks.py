"""L64: A copy in order, straight into place, which the README calls safe, destroys what the node confirmed after the file had gone.

The growing segment is moved to another file system. The node writes it again, with 50 more OKs. The file is then put back by a plain `cp`.
With --stopped the node does not run meanwhile. In the control it is put back by a rename.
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
if "--stopped" in sys.argv:
    node.stop()
run(f"{'mv' if CONTROL else 'cp'} {ROOT / 'away'} {file}")
time.sleep(0 if "--stopped" in sys.argv else 7)
node.stop()
node.start()
time.sleep(7)
answers = [node.get(it) for it in paid]
say({it: answers.count(it) for it in set(answers)}, "ready:", node.is_ready())
sys.exit(0 if set(answers) == {200} else 1)
