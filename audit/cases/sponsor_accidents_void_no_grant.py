"""All: A sponsor under load is killed, loses power, is restored from a backup and has its disk fail, and uses no voucher twice.

Clocks step back between its runs, and its node is a script that remembers no payment unless a step says so. So each guard
must hold by itself. In the end a real node is given all that wallets have got, and must know of no void.
With --control the disk lies about its syncs, and vouchers must then be used twice. $SEED draws other accidents.
"""

import collections
import functools
import http.server
import json
import os
import random
import struct
import sys
import threading
import time
from collections.abc import Callable

from harness import CONTROL, HOST, ROOT, Node, compile_library, need, now, say, until
from sponsoring import OWNER, Sponsor, draft, units_of

COPIES, COPY_SIZE = (0, 4096), 120
chance = random.Random(int(os.environ.get("SEED", "1")))
SYNCED, CLOCK, DISK_FAILS = ROOT / "synced", ROOT / "clock", ROOT / "disk-fails"
payments: list[bytes] = []


class ScriptedNode(http.server.BaseHTTPRequestHandler):
    ahead_ms = 0
    newest_ms: int | None = None

    def do_GET(self) -> None:
        grants = [{"sponsor": sponsor.key, "newest_ms": self.newest_ms}]
        status = {"time_ms": now() + self.ahead_ms, "transactions": 0, "peers": {"outbound": 0, "inbound": 0}}
        body = json.dumps({**status, "owner": {"key": OWNER, "network": "kestrel", "voids": [], "grants": grants}})
        self.send_response(200 if self.path == "/v1/status" else 503)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_: object) -> None:
        pass


def set_clocks(own_ms: int, nodes_ms: int) -> None:
    """To these times."""
    with CLOCK.open("r+b") as file:
        file.write(struct.pack("qq", own_ms - now(), 0))
    ScriptedNode.ahead_ms = nodes_ms - now()


def pay(ended: threading.Event) -> None:
    """Stamps lie all over what a sponsor may take, and crowd where it must first write to its disk."""
    while not ended.is_set():
        if time_ms := sponsor.time_ms():
            stamps = [
                time_ms + 2000 - int(random.expovariate(1 / scale)) for scale in (50, 300, 3000) for _ in range(3)
            ]
            payments.extend(sponsor.endorse([draft(it, random.randrange(200)) for it in stamps]))


def run(wait: Callable[[], object]) -> int:
    """Kills it under load once the wait is over. Returns the time by the later clock."""
    ended = threading.Event()
    sponsor.start(api)
    wallets = [threading.Thread(target=pay, args=[ended]) for _ in range(3)]
    for wallet in wallets:
        wallet.start()
    wait()
    sponsor.kill()
    ended.set()
    for wallet in wallets:
        wallet.join()
    return now() + max(struct.unpack("qq", CLOCK.read_bytes())[0], ScriptedNode.ahead_ms)


def run_until_it_endorses() -> int:
    before = len(payments)

    def wait() -> None:
        need(until(lambda: len(payments) > before), "it endorses nothing")
        time.sleep(0.3)

    return run(wait)


def fail_its_disk() -> None:
    DISK_FAILS.touch()
    until(lambda: sponsor.process.poll() is not None)


def overwrite(content: bytes) -> None:
    with sponsor.book.open("r+b") as file:
        file.write(content)


def lose_power() -> None:
    """A copy that was not synced is lost, kept or torn."""
    cached, synced = sponsor.book.read_bytes(), bytearray(SYNCED.read_bytes())
    for at in COPIES:
        kept = 0 if CONTROL else chance.choice([0, COPY_SIZE, chance.randrange(81, COPY_SIZE)])
        synced[at : at + kept] = cached[at : at + kept]
    overwrite(bytes(synced))
    SYNCED.write_bytes(synced)


def twice_used() -> int:
    """By different payments. Two drafts with no terms may be equal, and then get the very same one."""
    return sum(
        count > 1 for count in collections.Counter(unit for it in set(payments) for unit in units_of(it)).values()
    )


def report(step: str) -> None:
    say(
        f"{step}: {len(payments)} payments so far, {len(payments) - len(set(payments))} of them repeats, and {twice_used()} units used twice"
    )


sponsor, server = Sponsor("bank"), http.server.ThreadingHTTPServer((HOST, 0), ScriptedNode)
server.handle_error = lambda *_: None  # type: ignore[method-assign]
threading.Thread(target=server.serve_forever, daemon=True).start()
api, backup = f"{HOST}:{server.server_port}", sponsor.book.read_bytes()
SYNCED.write_bytes(backup)
CLOCK.write_bytes(bytes(16))
preload = f"{compile_library('wrong_clock')} {compile_library('synced_copy')}"
sponsor.environment.update(LD_PRELOAD=preload, CLOCK_ERRORS=str(CLOCK), SYNCED=str(SYNCED), DISK_FAILS=str(DISK_FAILS))
sponsor.environment.update({"SYNCS_DO_NOTHING": "1"} if CONTROL else {})

for accident in [lambda: None, lose_power] * 6:
    run_ms = chance.randrange(100, 1300)
    reached_ms = run(functools.partial(time.sleep, run_ms / 1000))
    accident()
    # Into the run that has just ended, so that the next is asked for the same stamps.
    set_clocks(*[reached_ms - chance.randrange(run_ms // 2, run_ms + 100)] * 2)
    run(lambda: time.sleep(chance.uniform(0.1, 0.4)))
    accident()
    set_clocks(*[reached_ms + 2000] * 2)
report("kills and losses of power, with both clocks put back")
if CONTROL:
    sys.exit(twice_used() == 0)
need(len(payments) > 500, "too little was endorsed")

for own_error_ms, nodes_error_ms in [(0, 0), (-1000, 0), (0, -1000)]:
    reached_ms = run_until_it_endorses()
    overwrite(backup)
    set_clocks(reached_ms + own_error_ms, reached_ms + nodes_error_ms)
    reached_ms = run_until_it_endorses()
    set_clocks(*[reached_ms + 3000] * 2)
report("restores, with one clock put back")

reached_ms = run_until_it_endorses()
overwrite(backup)
set_clocks(*[reached_ms - 1000] * 2)
ScriptedNode.newest_ms = max(int.from_bytes(it[1:9], "big") for it in payments)
# Long enough for the book's wait for a clone, after which stamps from before the restore are still in reach.
reached_ms = run_until_it_endorses()
ScriptedNode.newest_ms = None
report("a restore with both clocks put back, and a node that has the payments")

set_clocks(reached_ms + 3_600_000, reached_ms)
is_refused = sponsor.launch(api).wait(30) == 1 and "put the wrong one right" in sponsor.log.read_text()
set_clocks(*[reached_ms + 2000] * 2)
say("it does not start with a clock an hour ahead:", is_refused)
run_until_it_endorses()

reached_ms = run(fail_its_disk)
has_ended = sponsor.process.returncode == 1 and "cannot be written" in sponsor.log.read_text()
say("it ends when its disk fails:", has_ended)
DISK_FAILS.unlink()
lose_power()
set_clocks(*[reached_ms - 1000] * 2)
run_until_it_endorses()
report("a failing disk")
if twice_used():
    sys.exit(1)

node = Node("node", "--owner", OWNER, "--max-clock-error", "10m").start()
node.accept(payments)
time.sleep(0.5)
voids = node.status()["owner"]["voids"]
say(f"a node has accepted them all, and knows of {len(voids)} voids")
sys.exit(bool(voids) or not is_refused or not has_ended)
