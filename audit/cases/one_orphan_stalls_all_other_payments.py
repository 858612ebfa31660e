"""T263: One payment names a parent that no node has. At each of its tries the packages take all other payments to their spare, which is cut off.

The first node is sound throughout. In the control there is no such payment.
"""

import sys

import packages
from harness import CONTROL, Node, Proxy, id_of, make, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
submitter = tidewire.Submitter(sys.argv[2:], patience=40)
submitter.submit(b"python's orphan", sys.argv[1].split())
for number in range(400):
    report = lambda it, began=time.monotonic(): print(time.monotonic() - began, "failed" if it.exception() else "paid")
    submitter.submit(b"python %d" % number).add_done_callback(report)
    time.sleep(0.1)
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, encoder] = [new Submitter(process.argv.slice(3), { patienceMs: 40_000 }), new TextEncoder()];
await submitter.submit(encoder.encode("typescript's orphan"), process.argv[2] ? [process.argv[2]] : []);
for (let number = 0; number < 400; number++) {
  const [began, { result }] = [performance.now(), await submitter.submit(encoder.encode(`typescript ${number}`))];
  result.then(() => "paid", () => "failed").then((it) => console.log((performance.now() - began) / 1000, it));
  await new Promise((wake) => setTimeout(wake, 100));
}
""",
}

languages, is_cut = packages.languages(), False
hub = Node("hub", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else hub.address)
sound, spare = Node("sound", hub, "--no-discovery").start(), Node("spare", line, "--no-discovery").start()
need(until(lambda: sound.is_ready() and spare.is_ready()))
is_cut = True
line.close()
need(until(lambda: not spare.is_ready() and not spare.status()["busy"]))
payers = {it: packages.start(it, SOURCES, "" if CONTROL else id_of(make()), sound.api, spare.api) for it in languages}
need(until(lambda: all(len(lines()) == 400 for _, lines in payers.values()), 90, 0.5))
is_kept = True
for name, (_, lines) in payers.items():
    times, failed = sorted(float(it[0]) for it in lines()), sum(it[1] == "failed" for it in lines())
    say(name, f"median {times[200]:.2f} s, longest {times[-1]:.2f} s, {failed} failed")
    is_kept &= times[-1] < 9 and not failed
sys.exit(0 if is_kept else 1)
