"""L55: L52 is open for a plain `cp`: payments that are confirmed AFTER the copy get 404 from a ready node once it has restarted.

As in L52, a backup is restored, so the node uses the same segment's number as the replaced folder did. The replaced folder's
segment, which is sealed, is copied straight into the running node's pool. The segment that it overwrites is empty, so the copy itself
destroys nothing. The node confirms more, and is restarted. In the control the copy goes by another name and a rename.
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
if CONTROL:
    shutil.copy(file, node.pool / "incoming").rename(node.pool / file.name)
else:
    run(f"cp {file} {node.pool}/")
accepted = []
for _ in range(12):
    time.sleep(1)
    accepted += node.accepted([make() for _ in range(5)])
node.stop()
node.start()
need(until(node.is_ready))
time.sleep(6)
answers = [node.get(it) for it in accepted]
errors = [line for line in node.log.read_text().splitlines() if "ERROR" in line]
say(f"of {len(accepted)} OKs that were given afterwards, {answers.count(200)} are held; the others get {set(answers) - {200}}; errors: {errors}")
sys.exit(0 if accepted and set(answers) == {200} else 1)
