"""T268: `lookup --patience 2s` is told once to wait 50 s, and then its node dies. It tries that node for all of the 50 s.

In the control the node dies before the lookup.
"""

import subprocess
import sys

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, spawn, until

node, errors = Node("node", "--customers-file", customers_file(payer="reads-per-second = 20")).start(), ROOT / "errors"
(ROOT / "ids").write_text("".join(f"{id_of(make())}\n" for _ in range(3000)))
(ROOT / "token").write_text(token("payer"))
if CONTROL:
    node.kill()
words = ["--api", node.api, "--api-token-file", ROOT / "token", "--patience", "2s"]
lookup = spawn(
    BINARY, "lookup", *words, stdin=(ROOT / "ids").open(), stdout=subprocess.DEVNULL, stderr=errors.open("w")
)
need(CONTROL or until(lambda: "429" in errors.read_text()))
node.kill()
has_ended = until(lambda: lookup.poll() is not None, 25)
say("it has ended within 25 s of the node's death:", has_ended)
sys.exit(0 if has_ended else 1)
