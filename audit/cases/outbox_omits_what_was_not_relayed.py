"""N95: `submit --until-relayed --outbox` does not keep a payment that was accepted and not relayed: the very one that needs it.

A node that is cut off accepts a parent, and dies. The next run sends a child to another. The control leaves out --until-relayed.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say, until

spare = Node("spare", listens=True).start()
doomed = Node("doomed", spare).start()
need(until(doomed.is_ready))
spare.stop()


def submit(payload: str, *flags: str) -> str:
    words = [
        BINARY,
        "submit",
        "--api",
        f"{doomed.api},{spare.api}",
        "--outbox",
        str(ROOT / "outbox"),
        "--patience",
        "5s",
        "--quiet",
        *flags,
    ]
    done = subprocess.run(words, input=payload, capture_output=True, check=False, text=True, timeout=60)
    say(f"status {done.returncode}:", done.stdout.strip(), done.stderr.strip())
    return next(word for word in (done.stdout + done.stderr).replace(",", " ").split() if len(word) == 80)


parent = submit("Ada pays Ben 10", *([] if CONTROL else ["--until-relayed"]))
need(doomed.holds(parent), "the parent was not accepted")
doomed.kill()
spare.start()
child = submit("Ben pays Cy 4", "--parent", parent)
held = sum(map(spare.holds, [parent, child]))
print(f"the surviving node holds {held} of the chain's 2 payments")
sys.exit(0 if held == 2 else 1)
