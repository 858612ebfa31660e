"""T1409: A gateway's `Wallet` names a standby. Its first sponsor is revoked, and has lost its node, so it still endorses.

A call that is told `void` passes over whichever sponsor is preferred by then, and not the one that endorsed it. So
with calls under way the wallet keeps leaving the sound standby, and payments are late or end as `Voided`.
There are 100 payments a second for 40 s, and the sponsors are 200 ms away. With --control the first sponsor keeps its
node, and so refuses. Python needs its extra `signing`.
"""

import subprocess
import sys
import time

import packages
import sponsoring
from delay import Line
from harness import CONTROL, ROOT, Node, need, say, until

SOURCES = {
    "python": """
import os, pathlib, sys, threading, time, tidewire
_, api, first, standby, key, owner = sys.argv
wallet = tidewire.Wallet(tidewire.Signer(pathlib.Path(key).read_text(), owner=owner), [first, standby])
submitter, threads, start = tidewire.Submitter([api], until="accepted"), [], time.time()
def pay(number):
    began, outcome = time.time(), "paid"
    try:
        wallet.pay(submitter, b"python %d" % number)
    except tidewire.TidewireError as error:
        outcome = type(error).__name__
    os.write(1, f"{outcome} {time.time() - began}\\n".encode())
for number in range(4000):
    time.sleep(max(0, start + number / 100 - time.time()))
    threading.Thread(target=pay, args=[number]).start()
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Signer, Submitter, Wallet } from "tidewire";
const [api, first, standby, key, owner] = process.argv.slice(2);
const wallet = new Wallet(await Signer.create(readFileSync(key, "utf8"), { owner }), [first, standby]);
const submitter = new Submitter([api], { until: "accepted" });
const pay = async (number) => {
  const began = Date.now();
  const paying = wallet.pay(submitter, Buffer.from(`typescript ${number}`));
  console.log(await paying.then(() => "paid", (error) => error.constructor.name), (Date.now() - began) / 1000);
};
for (let number = 0; number < 4000; number++) setTimeout(pay, 10 * number, number);
""",
}

languages = packages.languages()
node = Node("node", "--owner", sponsoring.OWNER, listens=True).start()
own = Node("own", "--owner", sponsoring.OWNER, node).start()
need(until(own.is_ready))
payer = sponsoring.tidewire("key", "new", ROOT / "payer.key")
customers = f'[payer]\nkeys = ["{payer}"]\nper-minute = 1_000_000\n'
first, standby = sponsoring.Sponsor("first", customers).start(own.api), sponsoring.Sponsor("standby", customers)
standby.start(node.api)
if not CONTROL:
    own.stop()
sponsoring.tidewire("revoke", "--owner-key", sponsoring.OWNER_KEY, "--sponsor", first.key, "--api", node.api)
time.sleep(4)
Line.delay_s = 0.1
far = [Line(lambda it=it: it.address).address for it in (first, standby)]
arguments = [node.api, *far, ROOT / "payer.key", sponsoring.OWNER]
is_kept = True
for language, (process, lines) in [(it, packages.start(it, SOURCES, *arguments, stderr=subprocess.DEVNULL)) for it in languages]:
    process.wait(120)
    need(len(lines()) == 4000, f"the {language} program has failed")
    failed, times = [it for it, _ in lines() if it != "paid"], [float(it) for _, it in lines()]
    late = sum(it > 5 for it in times)
    say(f"{language}: {len(failed)} of 4000 failed {set(failed)}, {late} took over 5 s, the slowest {max(times):.1f} s")
    is_kept &= not failed and not late
for sponsor in (first, standby):
    say(sponsor.book.stem, *(it for it in sponsor.ask("/metrics")[1].decode().splitlines() if "drafts_total{" in it))
sys.exit(0 if is_kept else 1)
