"""W338: A signal ends `submit --whole --outbox`, which says that the input after line N was not submitted. A later run sends those lines as ancestors.

The later run names one of them as its parent. In the control it has no outbox.
"""

import re
import signal
import subprocess
import sys
import time

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, spawn, until

hub = Node("hub", "--no-discovery", listens=True).start()
node = Node(
    "node", hub, "--no-discovery", "--customers-file", customers_file(payer="transactions-per-second = 50")
).start()
need(until(node.is_ready))
(ROOT / "token").write_text(token("payer"))
spread = 0
for run in range(5):
    payments, outbox = [make() for _ in range(3000)], ROOT / f"outbox-{run}"
    (ROOT / "input").write_text("".join(f"{it.hex()}\n" for it in payments))
    words = ["--api", node.api, "--api-token-file", ROOT / "token", "--outbox", outbox, ROOT / "input"]
    first = spawn(
        BINARY, "submit", "--whole", "-f", "hex", *words, stdout=subprocess.DEVNULL, stderr=(ROOT / "errors").open("w")
    )
    time.sleep(1.5)
    first.send_signal(signal.SIGTERM)
    first.wait()
    last = int(re.findall(r"after line (\d+) was not submitted", (ROOT / "errors").read_text())[0])
    left = [it for it in payments[last:] if (outbox / f"{id_of(it)}.draft").exists()]
    parent = left[0] if left else payments[last]
    later = [
        BINARY,
        "submit",
        "--whole",
        "-f",
        "hex",
        "--api",
        hub.api,
        "--patience",
        "1s",
        *([] if CONTROL else ["--outbox", str(outbox)]),
    ]
    subprocess.run(later, input=make([parent]).hex(), capture_output=True, text=True, check=False)
    say(
        f"not submitted after line {last}; {len(left)} of those are left as drafts; the hub says {hub.get(parent)} of one"
    )
    spread += hub.get(parent) == 200
sys.exit(1 if spread else 0)
