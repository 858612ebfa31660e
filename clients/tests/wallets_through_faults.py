"""Wallets pay through three sponsors and three nodes, which are killed in turn, while one sponsor is revoked and a payer spams.

No call may fail, no sponsor may halt, and only the revoked grant may be void. Every other payment that a wallet has reported
must reach each node, and the spammer's must keep to its limit. It needs the Python package, with its extra `signing`.
"""

import os
import random
import sys
import threading
import time

import sponsoring
import tidewire
from harness import Node, need, say, until
from sponsoring import OWNER, OWNER_KEY

LOAD_S, CALLERS, SPAM_PER_MINUTE = 20, 24, 30
chance = random.Random(int(os.environ.get("SEED", "1")))
paid: list[tidewire.Transaction] = []
spam: list[tidewire.Transaction] = []
failures: list[str] = []
waits: list[float] = []


def pay(wallet: tidewire.Wallet) -> None:
    """Each caller's payments are a chain."""
    parents: list[str] = []
    while (began := time.monotonic()) < ends_at:
        try:
            paid.append(payment := wallet.pay(submitter, os.urandom(48), parents))
            parents = [payment.id]
        except tidewire.TidewireError as error:
            failures.append(repr(error))
        waits.append(time.monotonic() - began)


def send_spam() -> None:
    wallet = tidewire.Wallet(mallory, [steady.address], patience=0)
    while time.monotonic() < ends_at:
        endorsed = wallet.endorse_all((os.urandom(48), ()) for _ in range(50))
        for payment in (it for it in endorsed if isinstance(it, tidewire.Transaction)):
            spam.append(payment)
            random.choice(nodes).submit(payment.raw)
            submitter.submit_transaction(payment)
        time.sleep(0.1)


first = Node("first", "--owner", OWNER, listens=True).start()
nodes = [first, *(Node(name, "--owner", OWNER, first, listens=True).start() for name in ["second", "third"])]
need(until(lambda: all(it.is_ready() for it in nodes)))
apis = [it.api for it in nodes]
alice, mallory = (tidewire.Signer(os.urandom(32), owner=OWNER) for _ in range(2))
customers = f'[alice]\nkey = "{alice.public_key.hex()}"\nper-minute = 10_000_000\n'
customers += f'[mallory]\nkey = "{mallory.public_key.hex()}"\nper-minute = {SPAM_PER_MINUTE}\n'
revoked, dying, steady = sponsors = [sponsoring.Sponsor(name, customers) for name in ["revoked", "dying", "steady"]]
for sponsor in sponsors:
    sponsor.start(",".join(apis))

ends_at = time.monotonic() + LOAD_S
with tidewire.Submitter(apis) as submitter:
    orders = [[revoked, dying], [dying], [steady, dying]]
    wallets = [tidewire.Wallet(alice, [it.address for it in order]) for order in orders]
    threads = [threading.Thread(target=pay, args=[wallets[it % 3]]) for it in range(CALLERS)]
    threads.append(threading.Thread(target=send_spam))
    for thread in threads:
        thread.start()
    is_revoked = False
    while time.monotonic() < ends_at - 2:
        node = chance.choice(nodes)
        node.kill()
        time.sleep(chance.uniform(0, 0.7))
        dying.kill()
        dying.start(",".join(apis))
        if not is_revoked and time.monotonic() > ends_at - LOAD_S / 2:
            sponsoring.tidewire(
                "revoke", "--owner-key", OWNER_KEY, "--sponsor", revoked.key, *(f"--api={it}" for it in apis)
            )
            is_revoked = True
        node.start()
        time.sleep(chance.uniform(0.5, 2))
    for thread in threads:
        thread.join()

need(is_revoked and len(paid) > 500, "there was too little load")
account = int(revoked.grants.read_text()[:4], 16)
sound = [it.id for it in paid + spam if int(it.id[48:52], 16) != account]
verdicts = {
    "no call fails": not failures,
    "every node holds each sound payment": all(
        until(lambda api=api: {it.state for it in tidewire.Node(api).look_up(sound)} == {"held"}, 30, 0.5)  # type: ignore[misc]
        for api in apis
    ),
    "only the revoked grant is void": all(
        [it["account"] for it in node.status()["owner"]["voids"]] == [account] for node in nodes
    ),
    "no sponsor halts": all(b"_halted 0" in it.ask("/metrics")[1] for it in sponsors),
    "the spammer keeps to its limit": SPAM_PER_MINUTE <= len(spam) <= SPAM_PER_MINUTE * (1 + (LOAD_S + 2) / 60),
}
say(
    f"{len(paid)} payments, {len(sound)} sound with {len(spam)} of spam; the longest call took {max(waits):.1f} s",
    *failures[:3],
)
for promise, is_kept in verdicts.items():
    say("kept:" if is_kept else "BROKEN:", promise)
sys.exit(not all(verdicts.values()))
