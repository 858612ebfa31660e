"""Records what lookups, shared feeds and the packages say while nodes fail, and holds that against their promises.

    through_faults.py [--signed] [--upgrade OLD_PROGRAM] [--seed N] [--record FILE] [GATEWAY_COMMAND...]

It needs `TIDEWIRE`, and audit/cases and the Python package in `PYTHONPATH`.
With `--signed` the nodes are the `payments-node` beside that program, whose rule gives keys.
"""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import logging
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import tidewire
from harness import BINARY, ROOT, Node, Proxy, id_of, make, need, say, spawn, until

RATE, LOAD_S, DELIVERY_S, HEAL_S = 300, 105, 10, 30
NO_ANSWER = (OSError, http.client.HTTPException, ValueError)

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("--signed", action="store_true")
parser.add_argument("--upgrade")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--record", type=Path)
parser.add_argument("gateway", nargs="*")
options = parser.parse_args()
program = Path(BINARY).with_name("payments-node") if options.signed else BINARY
wallet = Path(BINARY).with_name("payments-wallet")

record: list[tuple[Any, ...]] = []
checks: collections.Counter[str] = collections.Counter()
breaches: dict[str, list[object]] = collections.defaultdict(list)
relayed: list[tuple[float, str]] = []
accepted: dict[Node, list[str]] = collections.defaultdict(list)
apart: set[Node] = set()
partition_began, partition_ended = float("inf"), float("inf")
is_loaded = is_followed = True


def check(promise: str, is_kept: object, *example: object) -> None:
    checks[promise] += 1
    if not is_kept:
        breaches[promise].append((round(time.time() - began, 2), *example))


def background(work: Callable[..., None], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Line(Proxy):
    """Falls silent while one of its ends is apart and the other is not."""

    def __init__(self, dialler: Node, listener: Node) -> None:
        self.is_cut = lambda: (dialler in apart) != (listener in apart)
        super().__init__(lambda: None if self.is_cut() else listener.address)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                until(lambda: not self.is_cut(), 60)
                sink.sendall(data)
        until(lambda: not self.is_cut(), 60)
        self.close([source, sink])


def request(node: Node, path: str, body: bytes | None, kind: str = "octet-stream") -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(node.api, timeout=6)
    connection.request("POST" if body else "GET", path, body, {"Content-Type": f"application/{kind}"})
    return connection.getresponse()


def samples(count: int) -> list[bytes]:
    lines = subprocess.check_output([wallet, "sample", str(count), "--sponsor-key", ROOT / "bank"], text=True)
    return [bytes.fromhex(line) for line in lines.split()]


def fresh() -> Iterator[bytes]:
    while True:
        yield from samples(50) if options.signed else [make()]


def key_of(raw: bytes) -> bytes:
    return tidewire.Transaction(raw).payload[:32]


def pay_with_the_package() -> None:
    """Every second payment extends a chain, or if it is signed, is to a known key and has a late stamp."""

    def note(it: Any) -> None:
        record.append((time.time(), "package", it.id, repr(it.exception())))
        check("the package gets each payment relayed", not it.exception(), it.exception())
        if not it.exception():
            relayed.append((time.time(), it.id))

    ids: list[str] = []
    source = fresh()
    with tidewire.Submitter([it.api for it in nodes]) as submitter:
        for number in range(RATE * LOAD_S):
            if options.signed:
                raw = prepared[number // 2] if number % 2 else next(source)
                submission = submitter.submit_transaction(tidewire.Transaction(raw))
            else:
                submission = submitter.submit(f"own-{number}".encode().ljust(350), ids[-10:-9] if number % 2 else [])
            submission.add_done_callback(note)
            ids.append(submission.id)
            if number % 30 == 0:
                time.sleep(max(0, began + number / RATE - time.time()))


def pay_at(node: Node) -> None:
    for raw in itertools.takewhile(lambda _: is_loaded, fresh()):
        of_this_folder, code = accepted[node], node.submit(raw)
        record.append((time.time(), "single", node.api, id_of(raw), code))
        if code == "accepted":
            of_this_folder.append(id_of(raw))
        time.sleep(0.04)


def look_up_at(node: Node) -> None:
    """Two nodes have what was relayed, all are linked, and one fails at a time. So only a partition excuses a denial."""
    while is_loaded:
        time.sleep(0.1)
        spread = relayed[-8:] + random.sample(relayed[-4000:], min(len(relayed), 16))
        own, unsent = accepted[node][-8:], [id_of(make()) for _ in range(4)]
        ids, asked_at, peers = [id for _, id in spread] + own + unsent, time.time(), random.choice(["true", "false"])
        try:
            with request(node, f"/v1/lookups?peers={peers}", json.dumps({"ids": ids}).encode(), "json") as response:
                results = json.load(response)["results"]
        except (*NO_ANSWER, KeyError):
            continue
        states = {it["id"]: it["state"] for it in results}
        record.append((asked_at, "lookup", node.api, states))
        check("a lookup answers in order", [it["id"] for it in results] == ids)
        for at, id in spread:
            if not (partition_began - DELIVERY_S < at and partition_began < time.time() < partition_ended + HEAL_S):
                check("what was relayed is not denied", states[id] in ("held", "unknown"), node.api, id, at - began)
        for id in own:
            check("a node holds what it has accepted", states[id] in ("held", "unknown"), node.api, id, states[id])
        for it in results[-len(unsent) :]:
            is_missed = it["state"] in ("absent", "unknown") and not it.get("peers_holding")
            check(f"nobody holds what was never sent: {it['state']}", is_missed, it)


def roam(query: str, keys: bytes | None, booked: list[str]) -> None:
    """Books each run at its mark, and takes that cursor to any node within two seconds."""
    after = ""
    while is_followed:
        node, leave_at, run = random.choice(nodes), time.time() + random.uniform(0, 2), []
        path = f"/v1/admissions?format=binary&bodies=true&{query}{after}"
        with contextlib.suppress(*NO_ANSWER), request(node, path, keys) as feed:
            while feed.status == 200 and time.time() < leave_at:
                size = int.from_bytes(feed.read(4), "big")
                if not size or len(frame := feed.read(size)) < size:
                    break
                if frame[0] == 1:
                    check("a frame's body matches its ID", id_of(frame[49:]) == frame[1:41].hex())
                    run.append(frame[1:41].hex())
                elif frame[0] == 0:
                    after = f"&after={json.loads(frame[1:])['cursor']}"
                    booked += run
                    run = []
            record.append((time.time(), "feed", node.api, query, feed.status, len(booked), after))
        time.sleep(0.1)


def follow_with_the_package(choice: dict[str, Any], booked: list[str]) -> None:
    for page in tidewire.Follower([it.api for it in nodes], **choice):
        booked += [it.id for it in page.transactions]
        time.sleep(0.1)


def printed_by(*command: object) -> tuple[subprocess.Popen[bytes], Callable[[], list[str]]]:
    output = ROOT / os.urandom(4).hex()
    with output.open("w") as file, (ROOT / "commands.log").open("a") as errors:
        process = spawn(*command, stdout=file, stderr=errors)
    # A payload that is printed behind its ID may have line breaks.
    return process, lambda: re.findall("(?m)^[0-9a-f]{80}", output.read_text())


def begin_feeds() -> dict[str, tuple[Callable[[], list[str]], Callable[[bytes], bool]]]:
    """What each has given so far, and which transactions it must give."""

    def booked_by(work: Callable[..., None], *arguments: object) -> Callable[[], list[str]]:
        booked: list[str] = []
        background(work, *arguments, booked)
        return booked.copy

    def by_id(shard: int) -> Callable[[bytes], bool]:
        return lambda raw: int(id_of(raw)[-8:], 16) % 3 == shard

    feeds = {f"binary shard {n}": (booked_by(roam, f"shard={n}/3", None), by_id(n)) for n in range(2)}
    feeds["binary shard, partial"] = booked_by(roam, "shard=2/3&partial=true", None), by_id(2)
    feeds["Python's shard"] = booked_by(follow_with_the_package, {"shard": (0, 3)}), by_id(0)
    feeds["watch --shard"] = printed_by(program, "watch", "--shard", "1/3", "--api", apis)[1], by_id(1)
    if options.gateway:
        feeds["the gateway's shard"] = printed_by(*options.gateway, "follow", apis, 2, 3)[1], by_id(2)
    if options.signed:
        keys = {key_of(raw) for raw in prepared[::4]}
        feeds["binary key set"] = booked_by(roam, "key_size=32", b"".join(keys)), lambda raw: key_of(raw) in keys
        feeds["Python's key set"] = booked_by(follow_with_the_package, {"keys": keys}), lambda raw: key_of(raw) in keys
        by_key = booked_by(roam, "shard=1/3&shard_by=key", None)
        feeds["binary shard by key"] = by_key, lambda raw: zlib.crc32(key_of(raw)) % 3 == 1
    return feeds


def strike(node: Node, fault: str) -> None:
    global partition_began, partition_ended
    say(f"at {time.time() - began:.1f} s: {fault} {node.api}")
    record.append((time.time(), "fault", node.api, fault))
    if fault == "pause":
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        node.process.send_signal(signal.SIGCONT)
    elif fault == "partition":
        partition_began = time.time()
        apart.update([node, nodes[nodes.index(node) - 1]])
        time.sleep(15)
        partition_ended = time.time()
    elif "cut" in fault:
        apart.add(node)
        time.sleep(12 if fault == "cut" else 3)
    if fault.endswith(("kill", "stop", "wipe")):
        node.kill(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        time.sleep(2)
        if fault.endswith("wipe"):
            shutil.rmtree(node.folder)
            accepted[node] = []
            apart.clear()
        node.program = program
        node.start()
    apart.clear()
    time.sleep(3)


def judge_feed(name: str, given: Callable[[], list[str]], is_wanted: Callable[[bytes], bool]) -> None:
    wanted = {id for id, it in pool.items() if is_wanted(it.raw)}
    until(lambda: wanted <= set(given()), HEAL_S, 0.5)
    ids = given()
    places = {id: place for place, id in enumerate(dict.fromkeys(ids))}
    say(f"{name} gave {len(ids)} for {len(wanted)}")
    skipped = sorted(wanted - places.keys())
    check("a feed skips nothing", not skipped, name, len(skipped), skipped[:3])
    check("a feed gives only its share", not (places.keys() & pool.keys()) - wanted, name)
    late = [id for id in wanted & places.keys() if any(places.get(it, -1) > places[id] for it in pool[id].parents)]
    check("a feed gives parents first", not late, name, late[:3])
    if "binary" not in name:
        check("a follower repeats nothing", len(ids) == len(places), name)


logging.disable()
threading.excepthook = lambda it: check("no client gives up", False, repr(it.exc_value))
rule: list[object] = []
if options.signed:
    (ROOT / "sponsors").write_bytes(subprocess.check_output([wallet, "new-key", ROOT / "bank"]))
    rule, prepared = ["--rule-file", ROOT / "sponsors"], samples(RATE * LOAD_S // 2)
# The packages need two nodes of this release.
programs = [options.upgrade or program] * 3 + [program] * 2
nodes = [Node("node", "--no-discovery", *rule, listens=True, program=it) for it in programs]
apis = ",".join(it.api for it in nodes)
for node in nodes:
    node.flags += [Line(node, it) for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))

began, feeds = time.time(), begin_feeds()
payer = background(pay_with_the_package)
clients = [background(work, node) for node in nodes for work in (pay_at, look_up_at)]
if options.gateway:
    gateway, reported = printed_by(*options.gateway, "relayed", apis, RATE * LOAD_S, RATE)
faults = ["kill", "kill", "pause", "pause", "cut", "stop", "cut and kill", "cut and wipe", "wipe"]
random.Random(options.seed).shuffle(faults)
time.sleep(4)
# Clients move on in this order too, so most faults strike the node that they use.
for node, fault in zip(itertools.cycle(nodes), [*faults, "partition", "kill"]):
    strike(node, fault)
payer.join()
is_loaded = False
for client in clients:
    client.join()
if options.gateway:
    check("the gateway gets each payment relayed", gateway.wait(90) == 0)
    relayed += [(0, id) for id in reported()]


def do_all_agree() -> bool:
    answers = {it.ask("/v1/digest") for it in nodes}
    return len(answers) == 1 and answers.pop()[0] == 200


check("all nodes agree within 30 s", until(do_all_agree, HEAL_S, 0.5), [it.ask("/v1/digest") for it in nodes])
pool = {it.id: it for page in tidewire.Follower(apis.split(","), follow=False) for it in page.transactions}
for _, id in relayed:
    check("what was reported as relayed is held", id in pool, id)
for id in itertools.chain(*accepted.values()):
    check("what was accepted is held, unless its node was wiped", id in pool, id)
check("no payment is doubled", len({it.payload for it in pool.values()}) == len(pool))
for name, feed in feeds.items():
    judge_feed(name, *feed)
is_followed = False

for promise, count in sorted(checks.items()):
    found = breaches.get(promise)
    say(f"BROKEN: {promise} ({len(found)} of {count}): {found[:3]}" if found else f"kept: {promise} ({count})")
if options.record:
    logs = [(0, "log", it.name, it.read_text()) for it in ROOT.glob("*.log")]
    options.record.write_text("".join(f"{json.dumps(it)}\n" for it in record + logs))
sys.exit(bool(breaches))
