"""Imports, lookups, shards of the feed and the Python package, through losses of power, damage and old folders."""

import contextlib
import functools
import json
import logging
import os
import random
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent / "clients/python/src"))

import tidewire
from history import DELIVERY_S
from network import Member, Network
from node import NO_ANSWER
from record import Trial, check, log, now, sleep, spawn, together, until
from transactions import framed, id_of, make

SHARDS = 3
# A node may deny what it has missed in a cut that is younger than this.
UNNOTICED_S = 3

Denial = tuple[Member, str, float]


def backoffice() -> None:
    logging.getLogger("tidewire").addHandler(logging.FileHandler(f"{Trial.folder}/package.log"))
    network = Network(5, rate=600)
    a, b, c, d, e = network.nodes
    denials: list[Denial] = []
    for node in network.nodes:
        node.has_other_clients = True
        network.clients += [spawn(importer, network, node), spawn(enquirer, network, node, denials)]
    network.clients.append(spawn(gateway, network))
    manners = Worker.frames, Worker.pages, Worker.package
    workers = [Worker(network, manner, shard) for shard, manner in enumerate(manners)]
    sleep(13)
    network.copy_folder(b)
    network.restart(a, "power")
    network.pause(b, 8)
    partition = spawn(network.partition, [a, b], 20)
    sleep(8)
    together((network.restart, a, "kill"), (network.restart, c, "power"))
    partition.join()
    sleep(12)
    for node, how in (d, "power"), (e, "empty folder"), (b, "old folder"), (a, "SIGTERM"), (c, "damage"):
        network.restart(node, how)
    sleep(5)
    network.finish()
    judge_denials(network, denials)
    for worker in workers:
        worker.finish()
    network.stop()


def importer(network: Network, node: Member) -> None:
    """Imports chains that are up to 100 minutes old, in any order, each with one payment that has expired."""
    history = network.history
    while network.is_loaded:
        sleep(0.25)
        if not node.takes_clients:
            continue
        created_ms, confirmed = int((now() - random.uniform(0, 6000)) * 1000), node.confirmed
        chain: list[bytes] = []
        for step in range(5):
            chain.append(history.send(make([id_of(it) for it in chain[-1:]], created_ms=created_ms + step)))
        bodies = [*random.sample(chain, len(chain)), expired(network)]
        with contextlib.suppress(*NO_ANSWER):
            status, reply = node.request("/v1/imports", framed(bodies))
            answers = json.loads(reply)["results"] if status == 200 else [json.loads(reply)] * len(bodies)
            *codes, last = (answer["code"] for answer in answers)
            log("imported", node.number, list(map(id_of, bodies)), [*codes, last])
            check("an import revives nothing", last in ("clock", "busy"), (node, last))
            for id, code in zip(map(id_of, bodies[:-1]), codes, strict=True):
                check("an import takes any unexpired stamp", code in ("accepted", "busy"), (node, id, code))
                if code == "accepted":
                    history.accepted[id], confirmed[id] = (now(), {node}), now()


def expired(network: Network) -> bytes:
    return make(created_ms=int((now() - network.history.life_s - 600) * 1000))


def enquirer(network: Network, node: Member, denials: list[Denial]) -> None:
    """Looks up what this node has accepted, what any has, what nobody sent, and what has expired."""
    while network.is_loaded:
        sleep(0.2)
        confirmed, unsent, gone = node.confirmed, id_of(make()), id_of(expired(network))
        own, others = some_of(list(confirmed)), some_of(list(network.history.accepted))
        ids, asked_at = [*own, *others, unsent, gone], now()
        path, body = f"/v1/lookups?peers={random.choice(['true', 'false'])}", json.dumps({"ids": ids})
        with contextlib.suppress(*NO_ANSWER), node.open(path, body, headers={"Content-Type": "application/json"}) as reply:
            if not check("a lookup is served, or told to come back", reply.status in (200, 503)) or reply.status != 200:
                continue
            results = json.load(reply)["results"]
            states = {it["id"]: it["state"] for it in results}
            log("looked up", node.number, asked_at, states)
            check("a lookup answers in order", [it["id"] for it in results] == ids, node)
            is_missed = states[unsent] in ("absent", "unknown") and not results[-2].get("peers_holding")
            check(f"nobody holds what was never sent ({states[unsent]})", is_missed, (node, results[-2]))
            check("a lookup tells the expired", states[gone] in ("expired", "unknown"), (node, states[gone]))
            allowed = ("held", "unknown") if node.is_damaged or node.is_stopping() else ("held",)
            for id in own if confirmed is node.confirmed else []:
                check("a lookup finds what the node has accepted", states[id] in allowed, (node, id, states[id]))
            denials += [(node, id, asked_at) for id in others if states[id] in ("absent", "expired")]


def some_of(ids: list[str]) -> list[str]:
    """The newest, some of the last seconds, and some of any age."""
    return [*ids[-4:], *random.choices(ids[-6000:], k=8), *random.choices(ids, k=8)] if ids else []


def judge_denials(network: Network, denials: list[Denial]) -> None:
    history, heard = network.history, network.history.first_heard()
    check("the partition made lookups deny something", denials)
    for node, id, asked_at in denials:
        accepted_at, origins = history.accepted[id]
        is_spread = all(heard[it].get(id, asked_at) < asked_at - UNNOTICED_S for it in network.nodes if it is not node)
        check("a lookup denies nothing that all other nodes hold", not is_spread, (node, id, asked_at))
        is_excused = history.excused_until({node, *origins}, accepted_at)
        check("a lookup denies nothing that a linked peer has accepted", is_excused, (node, id, asked_at))


def gateway(network: Network) -> None:
    """Pays through the package. Every second payment extends one of five chains."""
    history = network.history
    ids: list[str] = []

    def note(id: str, outcome: Any) -> None:
        log("package", id, repr(outcome.exception()))
        if check("the package gets each payment relayed", not outcome.exception(), outcome.exception()):
            history.accepted[id] = now(), set(network.nodes)

    with tidewire.Submitter([node.api for node in network.nodes]) as submitter:
        while network.is_loaded:
            transaction = submitter.wrap(os.urandom(300), ids[-10:-9] if len(ids) % 2 else [])
            ids.append(id_of(history.send(transaction.raw)))
            submitter.submit_transaction(transaction).add_done_callback(functools.partial(note, ids[-1]))
            sleep(0.01)


class Worker:
    """Books one shard of the feed, and takes its cursor from node to node."""

    def __init__(self, network: Network, manner: Callable[["Worker", Member], None], shard: int) -> None:
        self.network, self.manner, self.shard, self.after = network, manner, shard, ""
        self.booked: set[str] = set()
        self.is_working = True
        spawn(self.work)

    def work(self) -> None:
        while self.is_working:
            node = random.choice(self.network.nodes)
            with contextlib.suppress(*NO_ANSWER):
                self.manner(self, node)
            log("worked", node.number, self.shard, len(self.booked), self.after)
            sleep(0.1)

    def owns(self, id: str) -> bool:
        return int(id[-8:], 16) % SHARDS == self.shard

    def book(self, ids: list[str]) -> None:
        for id in ids:
            check("a shard has only its share", self.owns(id), (self.shard, id))
            parents = filter(self.owns, self.network.history.parents(id))
            check("a shard has its own parents first", self.booked.issuperset(parents), (self.shard, id))
            self.booked.add(id)

    def frames(self, node: Member) -> None:
        leave_at = now() + random.uniform(0, 3)
        run: list[str] = []
        with node.open(f"/v1/admissions?format=binary&shard={self.shard}/{SHARDS}{self.after}", timeout=3) as feed:
            while feed.status == 200 and now() < leave_at:
                size = int.from_bytes(feed.read(4), "big")
                if not size or len(frame := feed.read(size)) < size:
                    return
                if frame[0] == 1:
                    run.append(frame[1:41].hex())
                elif frame[0] == 0:
                    self.book(run)
                    self.after, run = f"&after={json.loads(frame[1:])['cursor']}", []

    def pages(self, node: Member) -> None:
        for _ in range(random.randint(1, 20)):
            status, reply = node.request(f"/v1/admissions/page?shard={self.shard}/{SHARDS}{self.after}", timeout=3)
            if status != 200:
                return
            page = json.loads(reply)
            self.book([line["id"] for line in page["admissions"][Trial.plant == "short-page" :]])
            self.after = f"&after={page['next']}"
            sleep(0 if page["more"] else 0.2)

    def package(self, first: Member) -> None:
        apis = [node.api for node in sorted(self.network.nodes, key=lambda node: node is not first)]
        for page in tidewire.Follower(apis, shard=(self.shard, SHARDS)):
            ids = [it.id for it in page.transactions]
            check("the package repeats nothing", self.booked.isdisjoint(ids), ids[:1])
            self.book(ids)
            if not self.is_working:
                return
            sleep(0.05)

    def finish(self) -> None:
        owed = list(filter(self.owns, self.network.history.owed()))
        until(lambda: self.booked.issuperset(owed), DELIVERY_S)
        self.is_working = False
        for id in owed:
            check("a shard skips nothing", id in self.booked, (self.manner.__name__, id))
