"""L87: a seeded search for an import that exits with 0 though the node lacks an accepted payment.

Each seed draws a source's life, how it ends, damage to its pool, reads that fail, and a restart of the destination.
Without damage, failed reads or a restart, the status must be 0. Arguments: the first seed and how many, by default 0 and 20.
"""

import os
import random
import shutil
import subprocess
import sys
import threading
from pathlib import Path

from harness import BINARY, Gateway, Node, admin_token_file, compile_library, id_of, make, say
from importing import chains, listing

SECTOR = 512
FLAGS = ("--max-pool-size", "16MiB")
source, target = Node("source", *FLAGS), Node("target", *FLAGS, "--admin-token-file", admin_token_file())


def lose_power(draw: random.Random, parent: bytes) -> None:
    """Leaves what a loss of power would during one more write: the old watermark and pledge, and any of the new sectors."""
    pledge = (source.folder / "state.pool-end").read_bytes()
    newest, watermark = source.segments()[-1], (source.pool / "synced").read_bytes()
    before, unanswered = newest.read_bytes(), [parent]
    for _ in range(12):
        unanswered.append(make([unanswered[-1]]))
    source.accept(unanswered[1:])
    source.kill()
    if source.segments()[-1] != newest or parent not in before:
        return
    after = bytearray(newest.read_bytes())
    after += before[len(after) :]
    for at in range(0, len(after), SECTOR):
        if draw.random() < 0.3:
            after[at : at + SECTOR] = before.ljust(len(after), b"\0")[at : at + SECTOR]
    newest.write_bytes(after)
    (source.pool / "synced").write_bytes(watermark)
    (source.folder / "state.pool-end").write_bytes(pledge)


def live_and_end(draw: random.Random) -> list[bytes]:
    """Gives what the source has accepted."""
    accepted: list[bytes] = []
    for _ in range(draw.randint(1, 3)):
        accepted += source.start().accept(chains(draw.choice([1, 50, 200, 1500])))
        # One OK after another has it prepare space, which a kill leaves as a torn end.
        for _ in range(draw.choice([0, 40])):
            accepted.append(make())
            source.pay(accepted[-1])
        end, power = draw.choice(["stop", "kill", "power", "power"]), random.Random(draw.random())
        if end == "power":
            lose_power(power, accepted[-1])
        else:
            source.stop() if end == "stop" else source.kill()
    return accepted


def injure(draw: random.Random, file: Path) -> None:
    data, how = bytearray(file.read_bytes()), draw.choice(["remove", "cut", "flip"])
    at = int(draw.random() * len(data))
    if how == "remove" or not data:
        return file.unlink()
    data[at] ^= 4
    file.write_bytes(data[:at] if how == "cut" else data)


def read_faults(draw: random.Random, failing: str) -> dict[str, object]:
    """The environment in which the command meets them. They may last for a moment, or for good."""
    if failing == "no" or not source.segments():
        return {}
    inode, good = (0, draw.randrange(60)) if failing == "any" else (source.segments()[-1].stat().st_ino, draw.randrange(8))
    bad = draw.choice([2, 5, 20, 1 << 40])
    return {"LD_PRELOAD": compile_library("flaky_reads"), "FLAKY_INODE": inode, "GOOD_READS": good, "BAD_READS": bad}


class Restarter:
    """Kills and starts the target ahead of one of the import's requests, perhaps with an empty pool."""

    def __init__(self) -> None:
        self.lock, self.requests_left, self.wipes = threading.Lock(), 0, False

    def __call__(self, _line: str) -> None:
        with self.lock:
            self.requests_left -= 1
            if self.requests_left == 0:
                target.kill()
                if self.wipes:
                    shutil.rmtree(target.pool)
                target.start()


def flaw_of(seed: int) -> str | None:
    draw = random.Random(seed)
    accepted, injuries = live_and_end(draw), draw.choice([0, 0, 0, 1, 2])
    for _ in range(injuries):
        files = sorted(source.pool.iterdir())
        injure(draw, files[int(draw.random() * len(files))])
    failing, restarts_at = draw.choice(["no", "any", "the newest segment's"]), draw.choice([0, 0, draw.randint(3, 9)])
    restarter.requests_left, restarter.wipes = restarts_at, draw.random() < 0.5
    faults = read_faults(draw, failing)
    environment = {**os.environ, **{name: str(value) for name, value in faults.items()}}
    target.start()
    command = [BINARY, "import", str(source.folder), "--api", gateway.api, "--admin-token-file", str(admin_token_file())]
    outcome = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)
    statuses.append(outcome.returncode)
    with restarter.lock:
        restarter.requests_left = 0
        target.kill()
    if outcome.returncode != 0:
        is_excused = outcome.returncode in (1, 3) and (injuries or faults or restarts_at)
        return None if is_excused else f"status {outcome.returncode} without a cause: {outcome.stderr}"
    lacking = set(map(id_of, accepted)) - set(listing(target.start()))
    target.kill()
    causes = f"{injuries} injuries, {failing} reads failing, a restart at request {restarts_at}"
    return f"status 0, and {len(lacking)} of {len(accepted)} are lacking, with {causes}" if lacking else None


restarter = Restarter()
gateway, flaws = Gateway(target, restarter), 0
statuses: list[int] = []
first, count = map(int, sys.argv[1:] or ["0", "20"])
for seed in range(first, first + count):
    if flaw := flaw_of(seed):
        say(f"seed {seed}: {flaw}")
        flaws += 1
    shutil.rmtree(source.folder)
    shutil.rmtree(target.folder)
print(f"{flaws} of {count} seeds broke the promise; statuses:", {it: statuses.count(it) for it in sorted(set(statuses))})
sys.exit(1 if flaws else 0)
