"""T2087: `submit --until-relayed` answers nothing for its whole patience if its node is cut off, and its spare comes late.

The node that is cut off says `accepted`, but not `relayed`, and the spare finds those lines too old. `is_stale` needs a node that is
out of reach, so they never give way, though the spare would take and relay all that is behind them. In the control the node dies too.
"""

import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, Proxy, need, say, spawn, until

FLAGS = ["--max-clock-error", "3s"]
hub = Node("hub", *FLAGS, listens=True).start()
route: list[str | None] = [hub.address]
line = Proxy(lambda: route[0])
first, spare = Node("first", "--no-discovery", line, *FLAGS).start(), Node("spare", hub, *FLAGS).start()
need(until(lambda: first.is_ready() and spare.is_ready()))
spare.kill()
(lines := ROOT / "lines").write_text("".join(f"payment {it}\n" for it in range(1_000_000)))
ids, errors = ROOT / "ids", ROOT / "errors"
command = [BINARY, "submit", "--until-relayed", "-f", "lines", "--patience=1h", f"--api={first.api},{spare.api}"]
spawn(*command, stdin=lines.open(), stdout=ids.open("w"), stderr=errors.open("w"))
need(until(lambda: ids.stat().st_size > 81 * 5000))
route[0] = None
line.close()
time.sleep(10)
if CONTROL:
    first.kill()
need(until(spare.start().is_ready))
before, began = ids.read_text().count("\n"), time.time()
goes_on = until(lambda: ids.read_text().count("\n") > before + 5000, 70, 0.3)
say(f"in {time.time() - began:.0f} s beside a ready spare, {ids.read_text().count(chr(10)) - before} more lines were answered")
say(*errors.read_text().splitlines()[-2:])
sys.exit(0 if goes_on else 1)
