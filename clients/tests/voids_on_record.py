"""Records what wallets, gateways, readers and ledgers send and get, while nodes and sponsors are killed, paused and wiped,
sponsors are added and revoked, and one key is stolen. It then checks the record against the promises about grants.

It takes minutes, so CI does not run it. `SEED` and `LOAD_S` choose the faults and their duration, `CUTS=1` adds partitions,
and `RECORD` names a file for the record. It needs the Python package, with its extra `signing`.
"""

import collections
import hashlib
import json
import math
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import sponsoring
import tidewire
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey  # type: ignore
from harness import BINARY, ROOT, Node, Proxy, framed, need, now, say, spawn, until
from sponsoring import OWNER, OWNER_KEY, SHOP, Sponsor

Json = dict[str, Any]
LOAD_S, NODES, CALLERS, LEDGERS, SETTLE_S = int(os.environ.get("LOAD_S", "90")), 5, 6, 4, 30
chance = random.Random(int(os.environ.get("SEED", "1")))
HAS_CUTS = "CUTS" in os.environ
record: list[Json] = []
cut_off: set[Node] = set()
# In the order in which a second node had confirmed them.
relayed: list[str] = []
# Endorsed, and submitted later or never.
withheld: collections.deque[bytes] = collections.deque(maxlen=500)
withheld_ids: list[str] = []


def note(kind: str, began: float, **members: object) -> None:
    record.append({"kind": kind, "began": began, "ended": time.time(), **members})


def id_of(payment: bytes) -> str:
    digest = hashlib.sha256(payment).digest()
    return (payment[1:9] + digest[:16] + payment[-4:] + digest[20:]).hex()


def covers(voids: list[Json], id: str) -> bool:
    return any(it["account"] == int(id[48:52], 16) and it["from_ms"] <= int(id[:16], 16) < it["to_ms"] for it in voids)


def names(voids: list[Json]) -> tuple[tuple[int, int, int], ...]:
    return tuple(sorted((it["account"], it["from_ms"], it["to_ms"]) for it in voids))


def account_of(sponsor: Sponsor) -> int:
    return int(sponsor.grants.read_text()[:4], 16)


# The clients.


def pay(wallet: tidewire.Wallet) -> None:
    """Each caller's payments are a chain, so some are children of void parents."""
    parents: list[str] = []
    while (began := time.time()) < ends_at:
        try:
            parents = [wallet.pay(submitter, os.urandom(48), parents).id]
            relayed.append(parents[0])
            note("paid", began, id=parents[0])
        except tidewire.TidewireError as error:
            note("failed", began, error=repr(error))
        time.sleep(0.05)


def pay_by_command() -> None:
    """The Rust wallet. It waits for no receipt, so a wipe may take its payments."""
    flags = [*(f"--api={it}" for it in apis), *(f"--sponsor={it.address}" for it in (leaked, retired, late, sound))]
    while (began := time.time()) < ends_at:
        command = [BINARY, "pay", "--owner", OWNER, "--payer-key", str(ROOT / "alice"), *flags]
        done = subprocess.run(command, input=os.urandom(48), capture_output=True, check=False)
        note("failed" if done.returncode else "commanded", began, error=done.stderr.decode())
        time.sleep(0.5)


def submit(node: Node, payments: list[bytes]) -> None:
    began, answer = time.time(), node.json("/v1/batches?until=relayed", framed(payments))
    for payment, result in zip(payments, answer.get("results", []), strict=False):
        note("submitted", began, node=node.api, id=id_of(payment), code=result["code"])
        relayed.extend([id_of(payment)] if result.get("relayed") else [])


def forward() -> None:
    """A gateway, which also submits again what it has kept back, and what may be void by now."""
    while time.time() < ends_at:
        payments = random.choice(sponsors).endorse([sponsoring.draft(now() + 500, 118) for _ in range(40)])
        withheld.extend(payments[:2])
        withheld_ids.extend(map(id_of, payments[:2]))
        late = [it for it in random.sample(list(withheld), min(2, len(withheld))) if it[-1] % 3]
        if payments or late:
            submit(random.choice(nodes), payments[2:] + late)
        time.sleep(0.15)


def look_up(node: Node, ids: list[str]) -> list[str]:
    results = node.json("/v1/lookups", json.dumps({"ids": ids}).encode()).get("results")
    return [it["state"] for it in results] if results else ["unknown"] * len(ids)


def read(node: Node) -> None:
    while time.time() < ends_at:
        time.sleep(0.15)
        if not relayed or not withheld_ids:
            continue
        ids, began = [*relayed[-5:], *random.choices(relayed, k=20), *random.choices(withheld_ids, k=3)], time.time()
        states = {200: "held", 404: "absent", 410: "void"}
        answers = [*look_up(node, ids[1:]), states.get(node.get(ids[0]) or 0, "unknown")]
        for id, state in zip([*ids[1:], ids[0]], answers, strict=True):
            note("read", began, node=node.api, id=id, state=state)


def sum_up(node: Node) -> None:
    """Of seconds that lie some way back, and of which a late submission may still change the digest."""
    while (began := time.time()) < ends_at:
        from_ms = int(began // 5 * 5000) - random.choice([5, 10, 30]) * 1000
        status, body = node.ask(f"/v1/digest?from_ms={from_ms}&to_ms={from_ms + 1000}")
        note(
            "digest",
            began,
            node=node.api,
            from_ms=from_ms,
            status=status,
            **(json.loads(body) if status == 200 else {}),
        )
        time.sleep(0.4)


def keep_ledger(number: int) -> None:
    follower = tidewire.Follower(apis[number:] + apis[:number], patience=3600)
    for page in follower:
        entries = [(it.id, list(it.parents)) for it in page.transactions]
        note("page", 0, ledger=number, entries=entries, voids=[vars(it) for it in page.voids])


def keep_ledger_by_command(number: int) -> None:
    """The Rust follower. Its warnings of voids share a pipe with its results, so that they are in order."""
    flags, named = [f"--api={it}" for it in reversed(apis)], list[Json]()
    pipes: Json = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    for line in spawn(BINARY, "watch", "--json", "--patience=1h", *flags, **pipes).stdout:
        if line.startswith("{"):
            note("page", 0, ledger=number, entries=[((it := json.loads(line))["id"], it["parents"])], voids=named)
        elif "are void" in line and (void := {k: int(v) for k, v in re.findall(r"(\w+)=(\d+)", line)}) not in named:
            note("page", 0, ledger=number, entries=[], voids=(named := [*named, void]))


# The owner and the thief.


def revoke(sponsor: Sponsor, *flags: str) -> None:
    began = time.time()
    sponsoring.tidewire(
        "revoke", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, *flags, *(f"--api={it}" for it in apis)
    )
    note("revoked", began, account=account_of(sponsor), flags=flags)


def steal() -> None:
    """A key that has a grant uses one voucher twice, at two nodes."""
    key, network = Ed25519PrivateKey.generate(), hashlib.sha256(bytes.fromhex(OWNER) + b"kestrel").digest()
    granted = ["--sponsor", key.public_key().public_bytes_raw().hex(), "--rate", "100kB"]
    grant = bytes.fromhex(sponsoring.tidewire("grant", "--owner-key", OWNER_KEY, *granted)[:216])

    def endorse(stamp_ms: int) -> bytes:
        draft, voucher = sponsoring.draft(stamp_ms), grant[:2] + bytes(2)
        signed = struct.pack(">QI", stamp_ms, len(draft) + 176) + hashlib.sha256(draft).digest() + grant + voucher
        return draft + grant + key.sign(b"tidewire endorsement 1\0" + network + signed) + voucher

    note("stolen", time.time(), account=int.from_bytes(grant[:2]))
    start_ms = now()
    for node in nodes:
        submit(node, [endorse(start_ms + 64 * it) for it in range(50)])


def in_seconds(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + seconds))


def add_sponsor() -> None:
    sponsors.append(Sponsor(f"added-{len(sponsors)}", customers).start(",".join(apis)))


# The faults.


def line_between(one: Node, other: Node) -> Proxy:
    return Proxy(lambda: other.address if (one in cut_off) == (other in cut_off) else None)


def cut() -> None:
    """It has ended once all nodes are linked again."""
    began = time.time()
    cut_off.update(chance.sample(nodes, 2))
    for (one, other), line in lines.items():
        if (one in cut_off) != (other in cut_off):
            line.close()
    time.sleep(chance.uniform(3, 15))
    cut_off.clear()
    need(until(lambda: all(len(it.status()["links"]) >= NODES - 1 for it in nodes), 60, 0.2), "a cut has not healed")
    note("fault", began, fault="cut")


def upset_node() -> None:
    if HAS_CUTS and chance.random() < 0.3:
        return cut()
    node, fault, began = chance.choice(nodes), chance.choice(["kill", "kill", "pause", "wipe", "stop"]), time.time()
    if fault == "pause":
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(chance.uniform(0.5, 12))
        node.process.send_signal(signal.SIGCONT)
    else:
        node.stop() if fault == "stop" else node.kill()
        if fault == "wipe":
            shutil.rmtree(node.folder)
        time.sleep(chance.uniform(0, 3))
        node.start()
    note("fault", began, node=node.api, fault=fault)
    # `relayed` promises two copies, so the next wipe must not take the other before this node has its own again.
    if fault == "wipe":
        until(node.is_ready, 30)


def upset_sponsor() -> None:
    sponsor, fault, began = dice.choice(sponsors), dice.choice(["kill", "pause", "roll back"]), time.time()
    if fault == "pause":
        sponsor.process.send_signal(signal.SIGSTOP)
        time.sleep(dice.uniform(0.5, 4))
        sponsor.process.send_signal(signal.SIGCONT)
    else:
        snapshot = snapshots.setdefault(sponsor.key, sponsor.book.read_bytes())
        sponsor.kill()
        if fault == "roll back":
            with sponsor.book.open("r+b") as book:
                book.write(snapshot)
        sponsor.start(",".join(apis))
    note("fault", began, sponsor=sponsor.address, fault=fault)


def again_and_again(upset: Callable[[], None]) -> None:
    while time.time() < ends_at - 3:
        upset()
        time.sleep(2)


def begin(job: Callable[..., None], *arguments: object) -> threading.Thread:
    (thread := threading.Thread(target=job, args=arguments, daemon=True)).start()
    return thread


threading.excepthook = lambda it: note("crashed", 0, error=repr(it.exc_value))
Node.timeout_s = 15
nodes = [Node(f"node{it}", "--owner", OWNER, listens=it < 4) for it in range(NODES)]
lines = {(one, other): line_between(one, other) for at, one in enumerate(nodes) for other in nodes[:at] if HAS_CUTS}
nodes[0].start(*(["--no-discovery"] if HAS_CUTS else []))
for node in nodes:
    seeds = [line for (one, _), line in lines.items() if one is node]
    node.flags += [*seeds, "--no-discovery"] if HAS_CUTS else [it for it in nodes[:4] if it is not node]
for node in nodes[1:]:
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))
sponsoring.tidewire("key", "new", ROOT / "alice")
apis, alice = [it.api for it in nodes], tidewire.Signer((ROOT / "alice").read_text(), owner=OWNER)
customers = SHOP + f'[alice]\nkey = "{alice.public_key.hex()}"\nper-minute = 10_000_000\n'
sponsors = [Sponsor(it, customers).start(",".join(apis)) for it in ["leaked", "retired", "late", "sound"]]
dice, snapshots = random.Random(chance.random()), dict[str, bytes]()
leaked, retired, late, sound = sponsors
story: list[Callable[[], None]] = [add_sponsor, lambda: revoke(leaked), steal, add_sponsor]
story += [lambda: revoke(retired, "--from", in_seconds(20)), steal, lambda: revoke(late)]

ends_at = time.time() + LOAD_S
with tidewire.Submitter(apis) as submitter:
    orders = [[leaked, late, sound], [retired, sound, late], [late, leaked, sound]]
    wallets = [tidewire.Wallet(alice, [it.address for it in order]) for order in orders]
    threads = [begin(pay, wallets[it % 3]) for it in range(CALLERS)] + [begin(forward) for _ in range(3)]
    threads += [begin(job, node) for job in (read, sum_up) for node in nodes]
    threads += [begin(again_and_again, it) for it in (upset_node, upset_sponsor)]
    threads.append(begin(pay_by_command))
    for ledger in range(LEDGERS):
        begin(keep_ledger if ledger < 3 else keep_ledger_by_command, ledger)
    for step in story:
        time.sleep(LOAD_S / (len(story) + 3))
        step()
    for thread in threads:
        thread.join()

# The verdicts.


def all_of(kind: str) -> list[Json]:
    return [it for it in record if it["kind"] == kind]


def agree() -> bool:
    digests = [it.json("/v1/digest") for it in nodes]
    return len({(it.get("sha256"), names(it.get("voids", []))) for it in digests}) == 1 and "sha256" in digests[0]


def lacks_at(node: Node, ids: list[str], right: set[str]) -> list[object]:
    states = [state for at in range(0, len(ids), 1000) for state in look_up(node, ids[at : at + 1000])]
    return [(node.api, id, state) for id, state in zip(ids, states, strict=True) if state not in right]


def disorder(ledger: int) -> list[object]:
    """Children that came before a parent of which this ledger had not been told that it is void."""
    seen, found = set(), list[object]()
    for page in (it for it in all_of("page") if it["ledger"] == ledger):
        for id, parents in page["entries"]:
            found += [(id, it) for it in parents if it not in seen and not covers(page["voids"], it)]
            seen.add(id)
    return found


def booked(ledger: int) -> set[str]:
    return {id for it in all_of("page") if it["ledger"] == ledger for id, _ in it["entries"]}


def is_due(confirmed: float, answer: Json) -> bool:
    """Whether that answer must know of what was confirmed then. It need not if a cut may have kept that from its node."""
    is_apart = any(it["began"] - 1 < confirmed and answer["began"] < it["ended"] for it in cuts)
    return confirmed < answer["began"] and not is_apart


def is_short(digest: Json) -> bool:
    """Whether it counts fewer than had been confirmed before it was asked for, less the voids that it names."""
    due = [it for it in by_second[digest["from_ms"] // 1000] if is_due(confirmed_at[it], digest)]
    return bool(digest["count"] < sum(not covers(digest.get("voids", []), it) for it in due))


def is_unequal(digest: Json) -> bool:
    """Whether it differs from the last one of its second, although it has the same voids and as many payments."""
    last = last_digests[digest["from_ms"]]
    is_alike = (names(digest.get("voids", [])), digest["count"]) == (names(last.get("voids", [])), last.get("count"))
    return is_alike and digest["sha256"] != last["sha256"]


began = time.time()
have_agreed = until(agree, SETTLE_S, 0.3)
say(f"digests were equal after {time.time() - began:.1f} s" if have_agreed else [it.json("/v1/digest") for it in nodes])
voids = nodes[0].status()["owner"]["voids"]
confirmed_at = {
    it["id"]: it["ended"] for it in reversed(record) if it["kind"] == "paid" or it.get("code") == "accepted"
}
confirmed_at = {it: confirmed_at[it] for it in relayed}
by_second = collections.defaultdict(list)
for id in confirmed_at:
    by_second[int(id[:16], 16) // 1000].append(id)
sound_ids = [it for it in confirmed_at if not covers(voids, it)]
void_ids = [it for it in [*confirmed_at, *withheld_ids] if covers(voids, it)]
need(len(sound_ids) > 500 and len(void_ids) > 50, f"there was too little load: {all_of('crashed')}")
until(lambda: all(booked(it).issuperset(sound_ids) for it in range(LEDGERS)), SETTLE_S, 1)
revoked_at = {it["account"]: it["ended"] for it in all_of("revoked")}
digests = [it for it in all_of("digest") if it["status"] == 200]
last_digests = {
    it: nodes[0].json(f"/v1/digest?from_ms={it}&to_ms={it + 1000}") for it in {it["from_ms"] for it in digests}
}
cuts = [it for it in all_of("fault") if it["fault"] == "cut"]
meant = {it["account"] for it in all_of("revoked") + all_of("stolen")}
absences = [it for it in all_of("read") if it["state"] == "absent"]
breaches: dict[str, list[Any]] = {
    "no client or fault of this test has crashed": all_of("crashed"),
    "no wallet's call fails": all_of("failed"),
    "just the revoked and the stolen grants are void": sorted(meant ^ {it["account"] for it in voids}),
    "no sponsor halts": [it.address for it in sponsors if b"_halted 0" not in it.ask("/metrics")[1]],
    "all nodes come to one digest and the same voids": [] if have_agreed else ["they differ"],
    "every node holds each sound payment": [it for node in nodes for it in lacks_at(node, sound_ids, {"held"})],
    "in the end each void payment is held or void": [
        it for node in nodes for it in lacks_at(node, void_ids, {"held", "void"})
    ],
    "no confirmed payment is denied": [it for it in absences if is_due(confirmed_at.get(it["id"], math.inf), it)],
    "no payment is denied after its revocation": [
        it
        for it in absences
        if covers(voids, it["id"]) and is_due(revoked_at.get(int(it["id"][48:52], 16), math.inf), it)
    ],
    "no payment is invalid": [it for it in all_of("submitted") if it["code"] == "invalid"],
    "no sound payment is called void": [
        it for it in record if "void" in (it.get("code"), it.get("state")) and not covers(voids, it["id"])
    ],
    "no digest leaves out a confirmed payment": [it for it in digests if is_short(it)],
    "digests with the same voids are equal": [it for it in digests if is_unequal(it)],
    "each ledger gets each sound payment": [(it, id) for it in range(LEDGERS) for id in set(sound_ids) - booked(it)],
    "a ledger gets each parent first, or its void": [found for it in range(LEDGERS) for found in disorder(it)],
    "each ledger learns of each void": [
        it
        for it in range(LEDGERS)
        if names([page for page in all_of("page") if page["ledger"] == it][-1]["voids"]) != names(voids)
    ],
    "there is no dead letter": [str(it) for it in ROOT.glob("*/dead*")],
}
for kind, member in [("fault", "fault"), ("submitted", "code"), ("read", "state"), ("digest", "status")]:
    say(kind, dict(collections.Counter(it[member] for it in all_of(kind))))
longest = max(it["ended"] - it["began"] for it in all_of("paid"))
say(
    f"{len(all_of('paid'))} calls of wallets, the longest {longest:.1f} s; {len(sound_ids)} sound, {len(void_ids)} void"
)
for promise, found in breaches.items():
    say(f"BROKEN {len(found)} times:" if found else "kept:", promise, *found[:3])
if path := os.environ.get("RECORD"):
    Path(path).write_text("".join(json.dumps(it) + "\n" for it in record))
    Path(f"{path}.logs").write_text("".join(f"{it.name}\n{it.read_text()}" for it in ROOT.glob("*.log")))
sys.exit(any(breaches.values()))
