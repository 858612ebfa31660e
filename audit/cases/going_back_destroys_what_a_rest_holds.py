"""L63: What only a `.rest` file holds is denied after going back, and destroyed at the next upgrade.

A backup of the growing segment is taken after 50 payments, and 50 more are confirmed. Later that file is renamed into place while the node runs,
which is called safe, and all 100 are served, also after a restart. No file is in quarantine, so the runbook allows going back to $TIDEWIRE_OLD. Then it is upgraded again.
With --aborted, the finished segment goes from `pool`, and a copy of it straight into place breaks off half way. In the control the node never goes back.
"""

from harness import *

OLD = os.environ["TIDEWIRE_OLD"]
node = Node("node").start()
paid = node.accept([make() for _ in range(50)])
file = node.segments()[0]
early = file.read_bytes()
paid += node.accept([make() for _ in range(50)])
node.stop()
node.start().pay(make())
time.sleep(2)
if "--aborted" in sys.argv:
    whole = file.read_bytes()
    file.unlink()
    file.write_bytes(whole[: len(early) + 100])
else:
    (node.pool / "incoming").write_bytes(early)
    (node.pool / "incoming").rename(file)
time.sleep(12)
node.stop()


def run_as(program):
    node.program = program
    node.start()
    time.sleep(7)
    answers = [node.get(it) for it in paid]
    say(program, {it: answers.count(it) for it in set(answers)}, "ready:", node.is_ready())
    node.stop()
    return answers


need(set(run_as(BINARY)) == {200}, "they were lost before")
say(sorted(it.name for it in node.pool.glob("000*") if it.suffix != ".count"))
need(not list(node.pool.glob("*.quarantined")), "the runbook forbids going back")
back, again = run_as(BINARY if CONTROL else OLD), run_as(BINARY)
gone = [it for it in paid if not any(it in file.read_bytes() for file in node.pool.iterdir())]
say(f"{len(gone)} of {len(paid)} confirmed payments are in no file of the pool")
sys.exit(1 if set(back + again) != {200} else 0)
