"""T275: A new `Submitter` says `Unavailable` after one try for the time, whatever its patience. `submit` waits, and pays.

Its node is restarting, and is back 2 s later. In the control it is up.
"""

import subprocess
import sys
import time

import packages
from harness import BINARY, CONTROL, ROOT, Node, say, spawn

SOURCES = {
    "python": """
import sys, time, tidewire
began = time.monotonic()
try:
    print("paid", tidewire.Submitter(sys.argv[1:], until="accepted", patience=60).submit(b"python pays").result())
except tidewire.TidewireError as error:
    print(type(error).__name__, "after", round(time.monotonic() - began, 2), "s")
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, began] = [new Submitter([process.argv[2]], { until: "accepted", patienceMs: 60000 }), Date.now()];
try {
  console.log("paid", await (await submitter.submit(Buffer.from("typescript pays"))).result);
} catch (error) {
  console.log(error.constructor.name, "after", (Date.now() - began) / 1000, "s");
}
""",
}

languages, node = packages.languages(), Node("node").start()
if not CONTROL:
    node.stop()
payers = {it: packages.start(it, SOURCES, node.api) for it in languages}
(ROOT / "payment").write_text("submit pays")
submit = spawn(BINARY, "submit", ROOT / "payment", "--api", node.api, "--quiet", stdout=subprocess.DEVNULL)
if not CONTROL:
    time.sleep(2)
    node.start()
say("submit ends with", submit.wait(60))
for name, (process, lines) in payers.items():
    process.wait(90)
    say(name, *lines()[0])
sys.exit(0 if all(lines()[0][0] == "paid" for _, lines in payers.values()) else 1)
