"""Checks that the packages split what is too much for one request, and so get through. It needs what faults.py does."""

import contextlib
import re
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import packages
from harness import ROOT, Gateway, Node, Proxy, id_of, make, say, until

TOKEN = "the-shops-own-token"
# Three fit in the smallest batch, of 64 KiB. A request has a second longer for each 16 kB, so more would take longer to time out.
PAYLOAD_BYTES, BURST = 20_000, 8
SMALL_BYTES_MAX = 66_000
# Each pays a burst, and then a larger one. It prints the IDs of each.
PAYERS = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    for count in sys.argv[3:]:
        payments = [submitter.submit(bytes(int(sys.argv[2]))) for _ in range(int(count))]
        print(*(it.result() for it in payments))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [address, size, ...counts] = process.argv.slice(2);
const submitter = new Submitter([address], { until: "accepted" });
for (const count of counts) {
  const payments = [];
  while (payments.length < count) payments.push(await submitter.submit(new Uint8Array(Number(size))));
  console.log(...await Promise.all(payments.map((it) => it.result)));
}
""",
}
READERS = {
    "python": """
import pathlib, sys, tidewire
print(*(it.state for it in tidewire.Node(*sys.argv[1:3]).look_up(pathlib.Path(sys.argv[3]).read_text().split())))
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Node } from "tidewire";
const [address, token, path] = process.argv.slice(2);
console.log(...(await new Node(address, token).lookUp(readFileSync(path, "utf8").split(" "))).map((it) => it.state));
""",
}


class ThinLine(Proxy):
    """No large batch gets through until a small one has followed one. Each takes a second, in which the next fills."""

    def __init__(self, node: Node) -> None:
        self.batches: list[str] = []
        super().__init__(lambda: node.api)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_lost = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if head := re.match(rb"(?is)POST /v1/batches.*?content-length: (\d+)", data):
                    is_large = int(head[1]) > SMALL_BYTES_MAX
                    is_lost = is_large and "lost small" not in " ".join(self.batches)
                    self.batches.append("lost" if is_lost else "large" if is_large else "small")
                    time.sleep(1)
                if not is_lost:
                    sink.sendall(data)
        self.close([source, sink])


def batches_shrink_after_a_timeout_and_then_grow_again(client: str) -> bool:
    node = Node(f"{client}-pays").start()
    line = ThinLine(node)
    process, lines = packages.start(client, PAYERS, line.address, PAYLOAD_BYTES, BURST, 2 * BURST)
    until(lambda: process.poll() is not None or line.batches.count("lost") > 1, 120)
    say(f"{client}'s batches:", *line.batches)
    ids = {it for burst in lines() for it in burst}
    are_paid = len(ids) == 3 * BURST and all(map(node.holds, ids))
    return are_paid and line.batches.count("lost") == 1 and "large" in line.batches


def a_long_lookup_waits_at_a_limit_and_goes_on(client: str) -> bool:
    node, payments = Node(f"{client}-reads").start(), [make() for _ in range(1002)]
    node.accept(payments[1:-1])
    node.stop()
    customers, ids = ROOT / f"{client}.customers", ROOT / f"{client}.ids"
    customers.write_text(f'[shop]\ntoken = "{TOKEN}"\nreads-per-second = 100\n')
    ids.write_text(" ".join(map(id_of, payments)))
    requests: list[str] = []
    gateway = Gateway(node.start("--customers-file", customers), requests.append)
    process, lines = packages.start(client, READERS, gateway.api, TOKEN, ids)
    process.wait(120)
    # There are two parts, so a third request shows that the limit was reached.
    return lines() == [["absent", *["held"] * 1000, "absent"]] and len(requests) > 2


CHECKS = [batches_shrink_after_a_timeout_and_then_grow_again, a_long_lookup_waits_at_a_limit_and_goes_on]
with ThreadPoolExecutor(2 * len(CHECKS)) as pool:
    runs = {(check, client): pool.submit(check, client) for check in CHECKS for client in packages.languages()}
for (check, client), run in runs.items():
    say("kept by" if run.result() else "BROKEN by", f"{client}:", check.__name__.replace("_", " "))
sys.exit(not all(it.result() for it in runs.values()))
