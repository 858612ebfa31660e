"""L53: the runbook's "one safe way" to put a file back overwrites confirmed payments.

A lone node takes payments. Its newest segment is moved to another file system by mistake (a copy, then an unlink, as `mv` does).
The node has the file open, writes it again, and confirms what it has taken meanwhile. The operator stops the node, and puts the file
back with the runbook's block, which is read from $RUNBOOK. In the control the file is not put back.
"""

import re

from harness import *

RUNBOOK = pathlib.Path(os.environ.get("RUNBOOK", "docs/runbook.md"))
(block,) = [it for it in re.findall(r"```sh\n(.*?)```", RUNBOOK.read_text(), re.DOTALL) if "incoming" in it]

node = Node("node").start()
accepted = node.accept([make() for _ in range(100)])
segment = node.segments()[-1]
moved = shutil.copy(segment, ROOT)
segment.unlink()
accepted += node.accept([make() for _ in range(50)])
time.sleep(2)
node.stop()
if not CONTROL:
    subprocess.run(["bash", "-c", f"file={moved}\n" + block.replace("/var/lib/tidewire", str(node.folder))])
node.start()
need(until(node.is_ready))
time.sleep(6)
answers = [node.get(it) for it in accepted]
say(f"of {len(accepted)} OKs, {answers.count(200)} are held; the others get {set(answers) - {200}}; "
    f"on the disk: {sum(any(it in file.read_bytes() for file in node.pool.iterdir()) for it in accepted)}")
sys.exit(0 if set(answers) == {200} else 1)
