"""N136: Under a customer's limit, lines whose parent is lost make `submit --whole` give up the sound lines behind them, while its node serves.

The limit would let all the input be judged in 22 s, and the patience is the default, 30 s. But the retries of what is set aside take
the allowance. With --steady, 10 orphans and 10 sound lines come each second. In the control the parent is not lost.
"""

import contextlib
import subprocess
import sys
import time

from customers import call, customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, spawn

node = Node("node", "--customers-file", customers_file(gateway="transactions-per-second = 50", other="")).start()
(ROOT / "token").write_text(token("gateway"))
chain = [make()]
sound: list[bytes] = []
if CONTROL:
    need(call(node, "other", "/v1/transactions", chain[0])[0] == 200)
flags = ["--whole", "-f", "hex", "--quiet", "--api", node.api, "--api-token-file", ROOT / "token"]
pipes = {"stdin": subprocess.PIPE, "stdout": (ROOT / "out").open("w"), "stderr": (ROOT / "errors").open("w")}
submit = spawn(BINARY, "submit", *flags, **pipes, text=True)
with contextlib.suppress(BrokenPipeError), submit.stdin:
    for is_sound in [False, True] * 1500 if "--steady" in sys.argv else [False] * 1000 + [True] * 100:
        lines = sound if is_sound else chain
        lines.append(make([] if is_sound else chain[-1:]))
        print(lines[-1].hex(), file=submit.stdin, flush=True)
        time.sleep(0.05 if "--steady" in sys.argv else 0)
submit.wait(300)
paid = len(set((ROOT / "out").read_text().split()) & set(map(id_of, sound)))
say(f"status {submit.returncode}: {paid} of {len(sound)} sound lines paid", (ROOT / "errors").read_text()[-200:])
sys.exit(0 if sound and paid == len(sound) else 1)
