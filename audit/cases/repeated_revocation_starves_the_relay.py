"""H1454. One customer sends a public revocation again and again. That must cost no more than any other repeat, and starve nobody.

A gateway takes 6,000 sound payments a second, and its peer has a customer that sends batches of 1,000 copies of one transaction,
40 a second at most. At first that is a payment, and then a revocation. With --control it stays the payment.
"""

import collections
import http.client
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, framed, need, now, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft, tidewire

RATE, CALM_S, TRIAL_S, SENDERS = 6000, 5, 12, 4
TOKEN = "the-token-of-one-customer"


def repeat(transaction: bytes, ends_at: float, counts: collections.Counter[str]) -> None:
    connection, body = http.client.HTTPConnection(peer.api, timeout=60), framed([transaction] * 1000)
    while (began := time.time()) < ends_at:
        connection.request("POST", "/v1/batches", body, {"Authorization": f"Bearer {TOKEN}"})
        connection.getresponse().read()
        counts["batches"] += 1
        time.sleep(max(0, began + 0.1 - time.time()))


def refused_share(what: str, transaction: bytes, seconds: int) -> float:
    ends_at, counts, cpu_s = time.time() + seconds, collections.Counter[str](), peer.cpu_seconds()
    senders = [threading.Thread(target=repeat, args=[transaction, ends_at, counts]) for _ in range(SENDERS)]
    for sender in senders:
        sender.start()
    answers, unready = collections.Counter[str](), 0
    while (began := time.time()) < ends_at:
        answers.update(gateway.batch([payments.pop() for _ in range(RATE // 10)]))
        unready += not peer.is_ready()
        time.sleep(max(0, began + 0.1 - time.time()))
    for sender in senders:
        sender.join()
    say(
        f"{counts['batches'] / seconds:.0f} batches of {what} a second: the peer takes {(peer.cpu_seconds() - cpu_s) / seconds:.2f} of a core"
        f" and is unready {unready} times, and the gateway's own clients get {dict(answers)}"
    )
    return 1 - answers["accepted"] / answers.total()


(customers := ROOT / "customers.toml").write_text(f'[one]\ntoken = "{TOKEN}"\n')
gateway = Node("gateway", "--owner", OWNER, listens=True).start()
peer = Node("peer", "--owner", OWNER, "--customers-file", customers, gateway).start()
need(until(lambda: gateway.is_ready() and peer.is_ready()))
sound, retired = Sponsor("sound", rate="16MB").start(gateway.api), Sponsor("retired")
[payment] = gateway.accept([sound.one_payment()])
payments: list[bytes] = []
while len(payments) < RATE * (CALM_S + TRIAL_S + 1):
    payments += sound.endorse([draft(now() - it % 50) for it in range(500)])
sound.kill()
revocation = bytes.fromhex(tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", retired.key, "--print-for", "now"))
gateway.accept([revocation])
time.sleep(1)

need(refused_share("a payment", payment, CALM_S) < 0.05, "this machine does not carry the load")
what, transaction = ("a payment", payment) if CONTROL else ("a revocation", revocation)
sys.exit(refused_share(what, transaction, TRIAL_S) > 0.2)
