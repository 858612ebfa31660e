"""H921. A TypeScript gateway's stream has run for a while. Its node is paused: it must go on at the spare, and then end."""

import signal
import subprocess
import sys

import packages
from harness import Node, need, say, until

# A full collection comes by itself within some seconds of load.
SOURCE = """
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Submitter } from "tidewire";
setFlagsFromString("--expose-gc");
setInterval(runInNewContext("gc"), 200).unref();
const submitter = new Submitter(process.argv.slice(2), { until: "accepted" }), payments = [];
for (let number = 0; number < 40000; number++) payments.push(await submitter.wrap(Buffer.from(`${number}`.padEnd(900))));
await Promise.all(payments.map(async (it) => (await submitter.submitTransaction(it)).result));
console.log("done");
"""

first, spare = Node("first").start(), Node("spare").start()
process, lines = packages.start("typescript", {"typescript": SOURCE}, first.api, spare.api, stderr=subprocess.DEVNULL)
need(until(lambda: first.status()["transactions"] > 15_000, 90, 0.005))
first.process.send_signal(signal.SIGSTOP)
is_done = until(lines, 60)
need(not is_done or spare.status()["transactions"] > 0, "the pause came too late")
has_ended = is_done and until(lambda: process.poll() == 0, 10)
say(f"all have their result: {is_done}; the program has ended: {has_ended}")
sys.exit(not has_ended)
