"""L86: Under a customer's limit, no client gets a dead node's chain to another node.

Each gateway makes 20 chained payments a second, and may send 100. After 15 s its first node is cut off, accepts for a second
more, and dies for good. The client still has the whole chain, and its second node is well. The control has no limit.
"""

import contextlib
import subprocess
import sys
import threading
import time

import packages
from harness import BINARY, CONTROL, ROOT, Node, Proxy, make, need, say, spawn, until

SOURCES = {
    "python": """
import os, sys, time, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[2]) for it in sys.argv[1].split(",")], until="accepted")
parents = []
for number in range(10_000):
    payment = submitter.submit(f"python {number}".encode(), parents)
    payment.add_done_callback(lambda it: it.exception() or os.write(1, f"{it.id}\\n".encode()))
    parents = [payment.id]
    time.sleep(0.05)
""",
    "typescript": """
import { Node, Submitter } from "tidewire";
const submitter = new Submitter(process.argv[2].split(",").map((it) => new Node(it, process.argv[3])), { until: "accepted" });
for (let number = 0, parents = []; number < 10_000; number++) {
  const payment = await submitter.submit(Buffer.from(`typescript ${number}`), parents);
  payment.result.then(console.log, () => {});
  parents = [payment.id];
  await new Promise((resolve) => setTimeout(resolve, 50));
}
""",
}


def token(name: str) -> str:
    return f"the-token-of-the-{name}-gateway"


def start_command(nodes: str) -> packages.Program:
    (ROOT / "token").write_text(token("command"))
    words = [BINARY, "submit", "--api", nodes, "--api-token-file", ROOT / "token", "--whole", "--format", "hex"]
    process = spawn(
        *words, stdin=subprocess.PIPE, stdout=(ROOT / "ids").open("w"), stderr=subprocess.DEVNULL, bufsize=0
    )

    def feed() -> None:
        parents: list[bytes] = []
        with contextlib.suppress(OSError):
            while parents := [make(parents)]:
                process.stdin.write(f"{parents[0].hex()}\n".encode())
                time.sleep(0.05)

    threading.Thread(target=feed, daemon=True).start()
    return process, lambda: [[it] for it in (ROOT / "ids").read_text().split() if len(it) == 80]


languages, limit = packages.languages(), "" if CONTROL else "transactions-per-second = 100\n"
(ROOT / "customers").write_text("".join(f'[{it}]\ntoken = "{token(it)}"\n{limit}' for it in [*languages, "command"]))
payee = Node("payee", listens=True).start()
routes = [payee.address]
line = Proxy(lambda: routes[0] if routes else None)
doomed = Node("doomed", line, "--no-discovery", "--customers-file", ROOT / "customers").start()
spare = Node("spare", payee, "--customers-file", ROOT / "customers").start()
need(until(lambda: doomed.is_ready() and spare.is_ready()))
nodes = f"{doomed.api},{spare.api}"
gateways = {**{it: packages.start(it, SOURCES, nodes, token(it)) for it in languages}, "command": start_command(nodes)}
need(until(lambda: all(len(lines()) >= 300 for _, lines in gateways.values()), 40, 0.2))
routes.clear()
line.close()
time.sleep(1)
doomed.kill()
accepted = {name: [it[0] for it in lines()] for name, (_, lines) in gateways.items()}
until(lambda: all(payee.holds(ids[-1]) for ids in accepted.values()), 130 if "--long" in sys.argv else 70, 0.5)

lost = 0
for name, ids in accepted.items():
    lacking = sum(not payee.holds(id) for id in ids)
    say(
        f"{name}: {len(ids)} accepted before the death, {lacking} of them never arrived; {len(gateways[name][1]()) - len(ids)} accepted since"
    )
    lost += lacking
print(f"{lost} accepted payments were never sent again, though their clients had them and a node served")
sys.exit(1 if lost else 0)
