"""L52: a running node goes on confirming into a file that has lost its name, if a longer file of the same pool has taken it.

A backup is restored, so the node uses the same segment's number as the replaced folder did. To get back what was accepted since the
backup, the operator puts that folder's segment into the running node's pool by the runbook's block (or with --folder, swaps the whole
pool back). The node confirms more, for longer than its check of the files takes, and is restarted. In the control nothing is put back.
"""

import re

from harness import *

RUNBOOK = pathlib.Path(os.environ.get("RUNBOOK", "docs/runbook.md"))
(block,) = [it for it in re.findall(r"```sh\n(.*?)```", RUNBOOK.read_text(), re.DOTALL) if "incoming" in it]

node = Node("node").start()
node.accept([make() for _ in range(10)])
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
node.start().accept([make() for _ in range(1000)])
node.stop()
file = ROOT / "replaced" / node.segments()[-1].name
node.pool.rename(ROOT / "replaced")
(ROOT / "backup").rename(node.pool)
node.start()
if "--folder" in sys.argv:
    node.pool.rename(ROOT / "backup")
    (ROOT / "replaced").rename(node.pool)
elif not CONTROL:
    subprocess.run(["bash", "-c", f"file={file}\n" + block.replace("/var/lib/tidewire", str(node.folder))], check=True)
accepted = []
for _ in range(12):
    time.sleep(1)
    accepted += node.accepted([make() for _ in range(5)])
errors = [line for line in node.log.read_text().splitlines() if "ERROR" in line]
node.stop()
node.start()
need(until(node.is_ready))
time.sleep(6)
answers = [node.get(it) for it in accepted]
say(f"of {len(accepted)} OKs that were given afterwards, {answers.count(200)} are held; the others get {set(answers) - {200}}; errors: {errors}")
sys.exit(0 if accepted and set(answers) == {200} else 1)
