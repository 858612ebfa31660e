"""Each call is a payment, though its payload equals another's, and a parent that is stamped ahead gives both one stamp."""

import json
from urllib.request import Request, urlopen

from harness import Node, framed, make, now
from once import submit, words_of

FAR_APART = {
    "python": """
import sys, tidewire
submitter, parents = tidewire.Submitter([sys.argv[1]]), sys.argv[2:]
ids = [submitter.wrap(b"%d" % (number % 210_000), parents).id for number in range(210_002)]
print(len(set(ids)))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, parents, ids] = [new Submitter([process.argv[2]]), process.argv.slice(3), new Set()];
for (let number = 0; number < 210_002; number++) ids.add((await submitter.wrap(Buffer.from(`${number % 210_000}`), parents)).id);
console.log(ids.size);
""",
}
# Each new payment has a saved one before it, which this submitter or another has made, and a saved one as its child.
AMONG_SAVED = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    all, makers = [], [submitter, tidewire.Submitter([sys.argv[1]])]
    for number in range(200):
        all.append(submitter.submit_transaction(makers[number % 2].wrap(b"saved %d" % number)))
        all.append(submitter.submit(b"%d" % number, sys.argv[2:]))
        all.append(submitter.submit_transaction(submitter.wrap(b"child", [all[-1].id])))
    print(*(it.result() for it in all))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, all] = [new Submitter([process.argv[2]], { until: "accepted" }), []];
const makers = [submitter, new Submitter([process.argv[2]])];
for (let number = 0; number < 200; number++) {
  all.push(await submitter.submitTransaction(await makers[number % 2].wrap(Buffer.from(`saved ${number}`))));
  all.push(await submitter.submit(Buffer.from(`${number}`), process.argv.slice(3)));
  all.push(await submitter.submitTransaction(await submitter.wrap(Buffer.from("child"), [all.at(-1).id])));
}
console.log(...(await Promise.all(all.map((it) => it.result))));
""",
}
# New payments, by turns with transactions that another client has made. It prints the bytes of each.
BY_TURNS = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    all, another = [], tidewire.Submitter([sys.argv[1]])
    for number in range(200):
        all.append(submitter.submit(b"new", [it.id for it in all[-1:]]))
        all.append(submitter.submit_transaction(another.wrap(b"another's", [all[-1].id])))
    print(*(it.result() and it.transaction.raw.hex() for it in all))
""",
    "typescript": """
import { Submitter } from "tidewire";
const [submitter, another, all] = [new Submitter([process.argv[2]], { until: "accepted" }), new Submitter([process.argv[2]]), []];
for (let number = 0; number < 200; number++) {
  all.push(await submitter.submit(Buffer.from("new"), all.slice(-1).map((it) => it.id)));
  all.push(await submitter.submitTransaction(await another.wrap(Buffer.from("another's"), [all.at(-1).id])));
}
await Promise.all(all.map((it) => it.result));
console.log(...all.map((it) => Buffer.from(it.transaction.raw).toString("hex")));
""",
}


def with_a_parent_ahead() -> tuple[Node, str]:
    node = Node("node").start()
    return node, node.pay(make(created=now() + 115_000))


def equal_payloads_far_apart_are_two(client: str) -> bool:
    node, parent = with_a_parent_ahead()
    if client == "command":
        return len(set(submit(client, [node.api], [str(it % 210_000) for it in range(210_002)], parents=[parent]))) == 210_002
    return words_of(client, FAR_APART, node.api, parent) == [["210002"]]


def another_clients_equal_payloads_are_others(client: str) -> bool:
    (node, parent), lines = with_a_parent_ahead(), [str(it) for it in range(200)]
    return len({id for it in ("command", client) for id in submit(it, [node.api], lines, parents=[parent])}) == 400


def also_among_saved_transactions(client: str) -> bool:
    node, parent = with_a_parent_ahead()
    others = submit("command", [node.api], [str(it) for it in range(200)], parents=[parent])
    [ids] = words_of(client, AMONG_SAVED, node.api, parent)
    return len({*others, *ids}) == 800


def the_maker_of_a_saved_one_is_not_told_that_it_is_taken(client: str) -> bool:
    """It would pay twice."""
    node = Node("node").start()
    [sent] = words_of(client, BY_TURNS, node.api)
    headers = {"Content-Type": "application/octet-stream", "Tidewire-Submitter": "1"}
    with urlopen(Request(f"http://{node.api}/v1/batches", framed(map(bytes.fromhex, sent)), headers)) as answer:
        return [it.get("taken", False) for it in json.load(answer)["results"]] == 200 * [True, False]


FOR_PACKAGES = [also_among_saved_transactions, the_maker_of_a_saved_one_is_not_told_that_it_is_taken]
CHECKS = [equal_payloads_far_apart_are_two, another_clients_equal_payloads_are_others, *FOR_PACKAGES]
