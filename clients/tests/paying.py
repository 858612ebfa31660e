"""What a wallet does, and says, when its first sponsor or its nodes fail it."""

import json
import re
import subprocess
import time
from typing import Any

import sponsoring
from harness import BINARY, ROOT, Gateway, Node, say
from once import words_of
from sponsoring import OWNER, OWNER_KEY, Sponsor

KEY = ROOT / "payer.key"
PRELUDE = {
    "python": """
import pathlib, sys, tidewire
_, key, owner, patience, api, *sponsors = sys.argv
wallet = tidewire.Wallet(tidewire.Signer(pathlib.Path(key).read_text(), owner=owner), sponsors, patience=int(patience))
submitter = tidewire.Submitter([api], until="accepted", patience=3)
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Signer, Submitter, Transaction, Wallet } from "tidewire";
const [key, owner, patience, api, ...sponsors] = process.argv.slice(2);
const wallet = new Wallet(await Signer.create(readFileSync(key, "utf8"), { owner }), sponsors, { patienceMs: 1000 * patience });
const submitter = new Submitter([api], { until: "accepted", patienceMs: 3000 });
""",
}
PAY = {
    "python": """
try:
    print("paid", wallet.pay(submitter, b"1: Ada pays Ben 10").id)
except tidewire.TidewireError as error:
    print(type(error).__name__, error.transaction.id)
""",
    "typescript": """
const paying = wallet.pay(submitter, Buffer.from("1: Ada pays Ben 10"));
console.log(...(await paying.then((it) => ["paid", it.id], (error) => [error.name, error.transaction.id])));
""",
}
# The first call is told `void`, and so are the others once the wallet has moved on.
TOGETHER = {
    "python": """
from concurrent.futures import ThreadPoolExecutor
with ThreadPoolExecutor(40) as pool:
    print(len(list(pool.map(lambda it: wallet.pay(submitter, b"%d" % it), range(40)))))
""",
    "typescript": """
console.log((await Promise.all(Array.from({ length: 40 }, (_, it) => wallet.pay(submitter, Buffer.from(`${it}`))))).length);
""",
}
PAYROLL = {
    "python": """
for it in wallet.endorse_all((b"%d" % it, ()) for it in range(100)):
    print(it.created_ms if isinstance(it, tidewire.Transaction) else type(it).__name__)
""",
    "typescript": """
for (const it of await wallet.endorseAll(Array.from({ length: 100 }, (_, it) => ({ terms: Buffer.from(`${it}`) }))))
  console.log(it instanceof Transaction ? it.createdMs : it.name);
""",
}


def run(client: str, sources: dict[str, str], api: str, *sponsors: str, patience_s: int = 20) -> list[list[str]]:
    return words_of(client, {client: PRELUDE[client] + sources[client]}, KEY, OWNER, patience_s, api, *sponsors)


def pay(client: str, api: str, *sponsors: str, has_patience: bool = True) -> tuple[str, str]:
    """`paid` or the packages' error, and the ID."""
    if client != "command":
        [[outcome, id]] = run(client, PAY, api, *sponsors, patience_s=20 * has_patience)
        return outcome, id
    flags = ["--payer-key", str(KEY), "--owner", OWNER, "--api", api, "--patience", f"{6 * has_patience}s"]
    command = [BINARY, "pay", *flags, *(f"--sponsor={it}" for it in sponsors)]
    done = subprocess.run(command, input="1: Ada pays Ben 10", capture_output=True, text=True, timeout=100, check=False)
    say(done.returncode, done.stdout, done.stderr)
    outcome = "paid" if done.returncode == 0 else "Voided" if "is void" in done.stderr else "Unconfirmed"
    return outcome, "".join(re.findall("[0-9a-f]{80}", done.stdout + done.stderr)[:1])


def owned(name: str) -> Node:
    return Node(name, "--owner", OWNER)


def sponsor_at(node: Node, name: str, per_minute: int = 10_000) -> Sponsor:
    """It has that node's clock."""
    if not KEY.exists():
        sponsoring.tidewire("key", "new", KEY)
    payer = sponsoring.tidewire("key", "show", KEY)
    sponsor = Sponsor(name, f'[payer]\nkeys = ["{payer}"]\nper-minute = {per_minute}\n')
    sponsor.environment = node.environment
    return sponsor.start(node.api)


def revoked_at(node: Node) -> Sponsor:
    """Its own node has no link, so it goes on endorsing."""
    sponsor = sponsor_at(owned("cut-off").start(), "revoked")
    sponsoring.tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, "--api", node.api)
    return sponsor


def gets_past_a_sponsor_whose_clock_is_off(client: str, error_ms: int) -> bool:
    node, astray = owned("node").start(), sponsor_at(owned("astray").set_clock_error(error_ms).start(), "astray")
    outcome, id = pay(client, node.api, astray.address, sponsor_at(node, "standby").address)
    return outcome == "paid" and node.get(id) == 200 and node.status()["transactions"] == 1


def a_sponsor_that_is_behind_is_passed_over(client: str) -> bool:
    return gets_past_a_sponsor_whose_clock_is_off(client, -600_000)


def so_is_one_that_is_ahead(client: str) -> bool:
    return gets_past_a_sponsor_whose_clock_is_off(client, 600_000)


def nothing_is_signed_again_that_a_node_may_hold(client: str) -> bool:
    """The first submission gets no node's answer. The later ones are told `clock`."""
    node, astray = owned("node").start(), sponsor_at(owned("astray").set_clock_error(-600_000).start(), "astray")
    answers = iter([(502, b"")])
    gateway = Gateway(node, lambda line: next(answers, None) if line.startswith("POST") else None)
    outcome, _ = pay(client, gateway.api, astray.address, sponsor_at(node, "standby").address)
    return outcome in ("Outdated", "Unconfirmed") and node.status()["transactions"] == 0


def no_patience_still_asks_the_standby(client: str) -> bool:
    node = owned("node").start()
    revoked, standby = revoked_at(node), sponsor_at(node, "standby")
    # A sponsor that has just started has its first payer wait.
    time.sleep(3)
    return pay(client, node.api, revoked.address, standby.address, has_patience=False)[0] == "paid"


def a_rejection_after_a_void_is_a_void(client: str) -> bool:
    node = owned("node").start()
    revoked, answers = revoked_at(node), iter([None])
    problem = {"code": "invalid", "status": 400, "detail": "the rule refuses it"}

    def refuse(line: str) -> Any:
        invalid = (200, {"results": [problem]}) if "batches" in line else (400, problem)
        return next(answers, (invalid[0], json.dumps(invalid[1]).encode())) if line.startswith("POST") else None

    outcome, id = pay(client, Gateway(node, refuse).api, revoked.address, sponsor_at(node, "standby").address)
    return outcome == "Voided" and node.get(id) == 410


def what_is_unconfirmed_comes_with_its_transaction(client: str) -> bool:
    node = owned("node").start()
    gateway = Gateway(node, lambda line: (502, b"") if line.startswith("POST") else None)
    outcome, id = pay(client, gateway.api, sponsor_at(node, "sponsor").address)
    return outcome == "Unconfirmed" and len(id) == 80


def calls_under_way_do_not_bring_a_void_sponsor_back(client: str) -> bool:
    node, asked = owned("node").start(), []
    revoked = revoked_at(node)
    time.sleep(3)

    def delay(line: str) -> None:
        if line.startswith("POST"):
            asked.append(line)
            time.sleep(0.5 * len(asked))

    slow = Gateway(Node("at-the-sponsor"), delay)
    slow.node.api = revoked.address
    count = run(client, TOGETHER, node.api, slow.api, sponsor_at(node, "standby").address)
    say(endorsed := re.findall(rb'drafts_total{.*"endorsed".*} (\d+)', revoked.ask("/metrics")[1]))
    return count == [["40"]] and sum(map(int, endorsed)) <= 40


def a_payroll_returns_before_its_first_payments_are_old(client: str) -> bool:
    """Its sponsor says that nodes allow 20 s. At the limit, all would take 40 s."""
    sponsor = sponsor_at(owned("node").start(), "sponsor", per_minute=60)
    status = lambda: json.dumps({**json.loads(sponsor.ask("/v1/sponsor")[1]), "max_clock_error_ms": 20_000}).encode()
    gateway = Gateway(Node("at-the-sponsor"), lambda line: (200, status()) if line.startswith("GET") else None)
    gateway.node.api = sponsor.address
    words = [it for [it] in run(client, PAYROLL, gateway.api, gateway.api)]
    stamps = [int(it) for it in words if it != "Unavailable"]
    return len(words) == 100 and len(stamps) >= 60 and 1000 * time.time() - min(stamps) < 20_000


FOR_PACKAGES = [
    calls_under_way_do_not_bring_a_void_sponsor_back,
    a_payroll_returns_before_its_first_payments_are_old,
]
CHECKS = [
    a_sponsor_that_is_behind_is_passed_over,
    so_is_one_that_is_ahead,
    nothing_is_signed_again_that_a_node_may_hold,
    no_patience_still_asks_the_standby,
    a_rejection_after_a_void_is_a_void,
    what_is_unconfirmed_comes_with_its_transaction,
    *FOR_PACKAGES,
]
