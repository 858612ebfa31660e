"""One job of compare.py, through the Python package. It prints the ID of each payment."""

import concurrent.futures
import os
import sys
from collections.abc import Iterable, Iterator

clients, job, number, sponsor, owner, secret, token = sys.argv[1:]
sys.path.insert(0, f"{clients}/python/src")

import tidewire

count, nodes = int(number), tidewire.nodes_from_environment()


def results(submissions: Iterable[tidewire.Submission]) -> Iterator[str]:
    """It keeps few enough for a million payments."""
    waiting: list[tidewire.Submission] = []
    for submission in submissions:
        waiting.append(submission)
        if len(waiting) == 20_000:
            yield from (it.result() for it in waiting[:10_000])
            del waiting[:10_000]
    yield from (it.result() for it in waiting)


def chain(submitter: tidewire.Submitter) -> Iterator[tidewire.Submission]:
    parents: list[str] = []
    for _ in range(count):
        yield (link := submitter.submit(os.urandom(350), parents))
        parents = [link.id]


def paid(submitter: tidewire.Submitter) -> Iterable[str]:
    wallet = tidewire.Wallet(tidewire.Signer(secret, owner=owner), [tidewire.Sponsor(sponsor, token)])
    with concurrent.futures.ThreadPoolExecutor(64 if job == "pay-many" else 1) as pool:
        return list(pool.map(lambda _: wallet.pay(submitter, os.urandom(118)).id, range(count)))


def ids() -> Iterable[str]:
    if job == "follow":
        return (it.id for page in tidewire.Follower(nodes, follow=False) for it in page.transactions if it.payload)
    if job == "look-up":
        return (it.id for it in nodes[0].look_up(sys.stdin.read().split()) if it.state == "held")
    submitter = tidewire.Submitter(nodes)
    if job.startswith("pay"):
        return paid(submitter)
    submissions = chain(submitter) if job == "chain" else (submitter.submit(os.urandom(390)) for _ in range(count))
    if job == "as-completed":
        return (it.result() for it in concurrent.futures.as_completed(list(submissions)))
    return (it.result() for it in submissions) if job == "in-turn" else results(submissions)


sys.stdout.writelines(f"{it}\n" for it in ids())
