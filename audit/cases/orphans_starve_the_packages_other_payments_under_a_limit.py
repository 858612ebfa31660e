"""T285: A gateway uses 40% of its limit. Half of its payments name a parent that is lost, and their retries starve the sound half.

Each orphan is tried again before any later payment has its first try, since at a limit none overtakes another.
In the control those payments name no parent. A number sets the seconds of load.
"""

import subprocess
import sys

import packages
from customers import customers_file, token
from harness import CONTROL, Node, id_of, make, need, say, until

SOURCES = {
    "python": """
import sys, time, tidewire
submitter = tidewire.Submitter([tidewire.Node(*sys.argv[1:3])], until="accepted")
for number in range(int(sys.argv[3])):
    submitter.submit(b"python's orphan %d" % number, sys.argv[4:])
    report = lambda it, began=time.monotonic(): print(time.monotonic() - began, "failed" if it.exception() else "paid")
    submitter.submit(b"python %d" % number).add_done_callback(report)
    time.sleep(0.1)
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter([new Node(process.argv[2], process.argv[3])], { until: "accepted" });
for (let number = 0; number < +process.argv[4]; number++) {
  await submitter.submit(Buffer.from(`typescript's orphan ${number}`), process.argv.slice(5));
  const [began, { result }] = [performance.now(), await submitter.submit(Buffer.from(`typescript ${number}`))];
  result.then(() => "paid", () => "failed").then((it) => console.log(`${(performance.now() - began) / 1000} ${it}`));
  await new Promise((wake) => setTimeout(wake, 100));
}
""",
}
COUNT = 10 * int(next((it for it in sys.argv if it.isdecimal()), 60))

languages, parents = packages.languages(), [] if CONTROL else [id_of(make())]
customers = customers_file(**dict.fromkeys(languages, "transactions-per-second = 50"))
node = Node("node", "--customers-file", customers).start()
payers = {
    it: packages.start(it, SOURCES, node.api, token(it), COUNT, *parents, stderr=subprocess.DEVNULL)[1]
    for it in languages
}
need(until(lambda: all(len(lines()) == COUNT for lines in payers.values()), COUNT / 10 + 200, 0.5))
is_kept = True
for name, lines in payers.items():
    longest, failed = max(float(it[0]) for it in lines()), sum(it[1] == "failed" for it in lines())
    say(f"{name}: of {COUNT} sound payments {failed} have failed, and the slowest took {longest:.1f} s")
    is_kept &= longest < 15 and not failed
sys.exit(0 if is_kept else 1)
