"""Times the commands and the packages against two real nodes. The nodes have one core, and the client the others.

    cargo build --release --bin tidewire && (cd clients/typescript && npm ci)
    PYTHONPATH=audit/cases python3 benchmarks/clients/compare.py [--count N] [--version NAME,BINARY,CLIENTS]... [WORD]...

Versions take turns. A word, such as `python` or `chain`, keeps the rows that have it, and all words must match. The processor
time is that of the client and of the processes that it has started. The wallets' rows need the Python package `cryptography`.
"""

import argparse
import contextlib
import ctypes
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY, ROOT, Node, make, need, until
from sponsoring import OWNER, SHOP, TOKEN, Sponsor, tidewire

HERE = Path(__file__).parent
SET_CHILD_SUBREAPER = 36

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--count", type=int, default=200_000)
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--version", action="append", type=lambda it: it.split(","))
parser.add_argument("words", nargs="*")
options = parser.parse_intermixed_args()
COUNT, VERSIONS = options.count, options.version or [["this", BINARY, "clients"]]
# Each job's number of payments, and what the command does for it.
JOBS = {
    "one": (1, "submit {one}"),
    "in-turn": (500, None),
    "many": (COUNT, "submit --format hex --until-relayed {payloads}"),
    "chain": (COUNT, "submit --format hex --whole --until-relayed {chain}"),
    "as-completed": (COUNT // 4, None),
    "follow": (COUNT, "watch --no-follow --format hex"),
    "follow-ids": (COUNT, "watch --no-follow"),
    "follow-json": (COUNT, "watch --no-follow --json"),
    "look-up": (COUNT, "lookup"),
    "get": (COUNT // 10, "get --format hex"),
    "pay": (1, f"pay --payer-key {ROOT}/alice --owner {OWNER} --sponsor {{sponsor}} {{one}}"),
    "pay-in-turn": (300, None),
    "pay-many": (COUNT // 10, None),
}
READING = {"follow", "follow-ids", "follow-json", "look-up", "get"}
NOT_IN_PACKAGES = {"follow-ids", "follow-json", "get"}


@contextlib.contextmanager
def network(job: str) -> Iterator[tuple[str, str]]:
    """The addresses of a node and of a sponsor. For a job that reads, the pool is filled, and the file `ids` names its payments."""
    os.sched_setaffinity(0, CORES[:1])
    flags = ["--owner", OWNER] if job.startswith("pay") else []
    peer = Node("peer", *flags, listens=True).start()
    node = Node("node", peer, *flags).start()
    need(until(node.is_ready))
    sponsor = Sponsor(node.folder.name, SHOP + ALICE, rate="48MB").start(node.api) if flags else None
    ids = subprocess.check_output([BINARY, "submit", "--api", node.api, "-f", "hex", ROOT / "payloads"]) if job in READING else b""
    (ROOT / "ids").write_bytes(b"".join(ids.splitlines(keepends=True)[: JOBS[job][0]]))
    time.sleep(3 if sponsor or ids else 0)
    os.sched_setaffinity(0, CORES[1:])
    yield node.api, sponsor.address if sponsor else ""
    for it in (sponsor, node, peer):
        if it:
            it.process.kill()
    subprocess.run(["rm", "-r", node.pool, peer.pool], check=True)


def command_for(client: str, job: str, binary: str, clients: str, sponsor: str) -> list[str]:
    count, line = JOBS[job]
    if client != "command":
        program = [sys.executable, HERE / "work.py"] if client == "python" else ["node", HERE / "work.mjs"]
        return [*map(str, program), str(Path(clients).resolve()), job, str(count), sponsor, OWNER, SECRET, TOKEN]
    if job == "chain":
        with (ROOT / "chain").open("w") as file:
            link = make()
            for _ in range(count):
                print(link.hex(), file=file)
                link = make([link])
    return [binary, *str(line).format(sponsor=sponsor, **{it: ROOT / it for it in ("one", "payloads", "chain")}).split()]


def measure(command: list[str], api: str, count: int) -> tuple[float, float]:
    """The seconds that it takes, and those of processor time."""
    with (ROOT / "ids").open() as ids, (ROOT / "output").open("w") as output:
        began = time.monotonic()
        process = subprocess.Popen(command, stdin=ids, stdout=output, env={**os.environ, "TIDEWIRE_API": api}, start_new_session=True)
        _, status, usage = os.wait4(process.pid, 0)
        took, usages = time.monotonic() - began, [usage]
    with contextlib.suppress(ChildProcessError):
        while True:
            usages.append(os.wait4(-process.pid, 0)[2])
    need(status == 0 and len(set((ROOT / "output").read_text().splitlines())) == count, f"{command} has failed")
    return took, sum(it.ru_utime + it.ru_stime for it in usages)


def print_row(client: str, job: str) -> None:
    count, runs = JOBS[job][0], {name: list[tuple[float, float]]() for name, _, _ in VERSIONS}
    with network(job) as (api, sponsor):
        for _ in range(options.runs):
            for name, binary, clients in VERSIONS:
                runs[name].append(measure(command_for(client, job, binary, clients, sponsor), api, count))
    for name, times in runs.items():
        took, used = (", ".join(f"{1e6 * it / count:,.1f}" for it in column) for column in zip(*times, strict=True))
        print(f"| {client} | {job} | {count:,} | {name} | {took} | {used} |", flush=True)


CORES = sorted(os.sched_getaffinity(0))
ctypes.CDLL(None).prctl(SET_CHILD_SUBREAPER, 1, 0, 0, 0)
ALICE = f'[alice]\nkeys = ["{tidewire("key", "new", ROOT / "alice")}"]\nper-minute = 100_000_000\n'
SECRET = (ROOT / "alice").read_text()
(ROOT / "one").write_bytes(os.urandom(118))
(ROOT / "payloads").write_text("".join(f"{os.urandom(390).hex()}\n" for _ in range(COUNT)))

print("| Client | Job | Payments | Version | µs for each | Of processor time |")
for client in ("command", "python", "typescript"):
    for job, (_, line) in JOBS.items():
        is_possible = line if client == "command" else job not in NOT_IN_PACKAGES and (client, job) != ("typescript", "as-completed")
        if is_possible and {client, job} >= set(options.words):
            print_row(client, job)
