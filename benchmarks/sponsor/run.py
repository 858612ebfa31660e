"""Times a real sponsor through each client, singly and in batches. The sponsor has one core, and the client another.

    cargo build --release --bin tidewire --example endorse && (cd clients/typescript && npm ci)
    PYTHONPATH=audit/cases:clients/python/src python3 benchmarks/sponsor/run.py [Rust] [Python] [TypeScript] [command]

It needs the Python package `cryptography`. $TIDEWIRE is another program.
"""

import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, ROOT, Node
from sponsoring import OWNER, SHOP, TOKEN, Sponsor, tidewire

HERE = Path(__file__).parent
CLIENTS = {
    "Rust": [str(Path(BINARY).parent / "examples/endorse")],
    "Python": [sys.executable, str(HERE / "endorse.py")],
    "TypeScript": ["node", str(HERE / "endorse.mjs")],
}


def processor_seconds() -> tuple[float, float]:
    """The sponsor's, and that of the clients that have ended."""
    threads = Path(f"/proc/{sponsor.process.pid}/task").glob("*/schedstat")
    ended = resource.getrusage(resource.RUSAGE_CHILDREN)
    return sum(int(it.read_text().split()[0]) for it in threads) / 1e9, ended.ru_utime + ended.ru_stime


def by_the_command() -> list[float]:
    command = [BINARY, "pay", "--print", "--payer-key", str(key), "--owner", OWNER, "--sponsor", sponsor.address]
    seconds: list[float] = []
    while sum(seconds) < 3:
        began = time.monotonic()
        subprocess.run(command, input=os.urandom(118), stdout=subprocess.DEVNULL, check=True)
        seconds.append(time.monotonic() - began)
    return seconds


def measure(name: str, token: str, callers: int, batch: int) -> None:
    given, before = [sponsor.address, OWNER, key.read_text(), token, str(callers), str(batch)], processor_seconds()
    seconds = sorted(
        json.loads(subprocess.check_output(CLIENTS[name] + given)) if name in CLIENTS else by_the_command()
    )
    count = len(seconds) * batch
    sponsors, clients = (1e6 * (now - then) / count for now, then in zip(processor_seconds(), before, strict=True))
    p50, p99 = (1000 * seconds[len(seconds) * it // 100] for it in (50, 99))
    figures = f"{count * callers / sum(seconds):,.0f} | {p50:.2f} | {p99:.1f} | {sponsors:.0f} | {clients:.0f}"
    print(f"| {name} | {'token' if token else 'signed'} | {callers} | {batch} | {figures} |", flush=True)


first, second, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others or [second])
node, key = Node("node", "--owner", OWNER).start(), ROOT / "alice"
os.sched_setaffinity(0, [first])
alice = f'[alice]\nkeys = ["{tidewire("key", "new", key)}"]\nper-minute = 100_000_000\n'
sponsor = Sponsor("bank", SHOP + alice, rate="48MB").start(node.api)
os.sched_setaffinity(0, [second])
time.sleep(3)

print("| Client | Shows | Callers | Batch | Payments a second | Median, ms | p99 | Sponsor's µs | Client's µs |")
for name in sys.argv[1:] or [*CLIENTS, "command"]:
    shapes = [("", 1, 1), (TOKEN, 1, 1), ("", 64, 1), (TOKEN, 64, 1), (TOKEN, 1, 1000), (TOKEN, 4, 1000)]
    for shape in shapes if name in CLIENTS else shapes[:1]:
        measure(name, *shape)
