"""Those who wait to be paid: for an ID, for a peer's receipt, or by a cursor that they take from node to node."""

import contextlib
import json
import math
import random

from clients import is_last_word
from history import DELIVERY_S
from network import Network
from node import NO_ANSWER
from record import Trial, check, log, now, sleep, spawn, together, until
from transactions import id_of, make


def payees():
    """Every kind of fault, while followers change node every few seconds. Some stamps are up to 100 s old, or ahead."""
    network = Network(5, rate=300)
    a, b, c, d, e = network.nodes
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.events, Rover.lines) * 2]
    network.clients += [spawn(client, network) for client in (waiter, waiter, waiter, straggler, newcomer)]
    sleep(13)
    network.copy_folder(b)
    network.restart(a, "power")
    network.pause(c, 13)
    partition = spawn(network.partition, [a, b], 20)
    sleep(8)
    together((network.restart, a, "kill"), (network.restart, d, "power"))
    partition.join()
    sleep(12)
    for node in a, e, d:
        receipts(network, node)
    network.restart(d, "afresh")
    network.restart(e, "empty folder")
    network.restart(b, "old folder")
    network.restart(c, "damage")
    sleep(5)
    network.finish()
    for node in network.nodes:
        start_at_times(node)
    for rover in rovers:
        rover.finish()
    network.stop()


class Rover:
    """A follower that brings its cursor to any node, and is often not even at the end when it leaves."""

    def __init__(self, network, manner):
        self.network, self.manner, self.cursor, self.seen = network, manner, None, set()
        self.lines_read, self.moves, self.is_roving = 0, 0, True
        self.thread = spawn(self.rove)

    def rove(self):
        while self.is_roving:
            node, before = random.choice(self.network.nodes), self.cursor
            with contextlib.suppress(*NO_ANSWER):
                self.manner(self, node, now() + random.choice([0.02, 1, 3, 8]))
            self.moves += self.cursor != before
            log("roved", node.number, self.manner.__name__, len(self.seen), self.cursor)
            sleep(0.1)

    def hear(self, line):
        self.lines_read += 1
        if (id := line["id"]) not in self.seen:
            parents = self.network.history.parents(id)
            check("a follower that moves sees parents first", self.seen.issuperset(parents), (self.manner, id))
        self.seen.add(id)

    def after(self):
        return f"&after={self.cursor}" * bool(self.cursor)

    def pages(self, node, deadline):
        while True:
            folder, owed = node.confirmed, set(node.confirmed)
            status, reply = node.request(f"/v1/admissions/page?limit={random.choice([50, 1000])}{self.after()}", timeout=3)
            if not check("a follower is served, or told to come back", status in (200, 503), reply) or status != 200:
                return
            page = json.loads(reply)
            for line in page["admissions"][Trial.plant == "short-page" :]:
                self.hear(line)
            self.cursor = page["next"]
            if not page["more"]:
                if folder is node.confirmed:
                    check("the last page leaves out nothing that the node holds", owed <= self.seen, (node, owed - self.seen))
                sleep(0.3)
            if now() > deadline:
                return

    def events(self, node, deadline):
        headers, event = {"Last-Event-ID": self.cursor} if self.cursor else {}, {}
        with node.open("/v1/admissions/events", timeout=3, headers=headers) as response:
            for line in self.whole_lines(response):
                if line := line.decode():
                    name, _, value = line.partition(":")
                    event[name] = value.strip()
                    continue
                if "data" in event and event.get("event") != "heartbeat":
                    self.hear(json.loads(event["data"]))
                self.cursor, event = event.get("id", self.cursor), {}
                if now() > deadline:
                    return

    def lines(self, node, deadline):
        with node.open(f"/v1/admissions?portable=true&heartbeats=true{self.after()}", timeout=3) as response:
            for line in map(json.loads, self.whole_lines(response)):
                if "id" in line:
                    self.hear(line)
                self.cursor = line["cursor"]
                if now() > deadline:
                    return

    def whole_lines(self, response):
        check("a follower is served, or told to come back", response.status in (200, 503), response.status)
        rest = b""
        while response.status == 200 and (chunk := response.read1(1 << 16)):
            *lines, rest = (rest + chunk).split(b"\n")
            yield from lines

    def finish(self):
        owed = self.network.history.owed()
        until(lambda: self.seen.issuperset(owed), DELIVERY_S)
        self.is_roving = False
        for id in owed:
            check("a follower that moves skips nothing", id in self.seen, (self.manner, id))
        check("the followers really moved", self.moves >= 10, self.moves)
        log("summary", f"{self.manner.__name__}: {self.moves} moves, {self.lines_read / len(self.seen):.1f} times the pool")


def pay(network, node, body, query=""):
    """Gives the answer, or none. An OK is owed like any other."""
    history, confirmed = network.history, node.confirmed
    with contextlib.suppress(*NO_ANSWER):
        if node.takes_clients:
            answer = node.submit(history.send(body), query)
            if answer["code"] == "accepted":
                history.accepted.setdefault(id_of(body), (now(), {node}))
                confirmed.setdefault(id_of(body), now())
            return answer
    return {}


def straggler(network):
    """So that pools differ far from their ends too."""
    while network.is_loaded:
        pay(network, random.choice(network.nodes), make(created_ms=int((now() + random.uniform(-100, 100)) * 1000)))
        sleep(2)


def waiter(network):
    """Waits at one node for what is paid at any, at about the same moment."""
    while network.is_loaded:
        sleep(0.1)
        node, body, began = random.choice(network.nodes), make(), now()
        payer = spawn(pay, network, random.choice(network.nodes), body)
        with contextlib.suppress(*NO_ANSWER):
            status, reply = node.request(f"/v1/transactions/{id_of(body)}?wait=2s")
            log("waited", node.number, id_of(body), status, now() - began)
            if status == 200:
                check("a waiter gets the bytes that it asked for", reply == body, node)
            elif not is_last_word(node, json.loads(reply)):
                check("a waiter waits out its time", now() - began >= 2, (node, reply))
                heard = (at for at, _, id, _ in network.history.streams[node][-5000:] if id == id_of(body))
                check("no waiter misses an admission", min(heard, default=math.inf) > began + 1.9, (node, id_of(body)))
        payer.join()


def newcomer(network):
    """Follows from now on, and pays as soon as the node has answered."""
    while network.is_loaded:
        sleep(0.3)
        node, body = random.choice(network.nodes), make()
        process = node.process
        with contextlib.suppress(*NO_ANSWER):
            status, reply = node.request("/v1/admissions/page?from=now", timeout=3)
            if status != 200 or pay(network, node, body).get("code") != "accepted":
                continue
            page, found = {"next": json.loads(reply)["next"], "more": True}, set()
            while page["more"] and status == 200:
                status, reply = node.request("/v1/admissions/page?after=" + page["next"], timeout=3)
                page = json.loads(reply) if status == 200 else page
                found.update(line["id"] for line in page.get("admissions", []))
            if status == 200 and process is node.process:
                check("from=now misses nothing that comes after", id_of(body) in found, (node, id_of(body)))


def receipts(network, node):
    """A node is cut off the moment that it says `relayed`, and then asked again."""
    others, relayed = [other for other in network.nodes if other is not node], []

    def pay_while_linked():
        while not network.wires.isolated[node.number]:
            if pay(network, node, body := make(), "?until=relayed").get("relayed"):
                relayed.append(body)

    with network.fault("cut off", node):
        payers = [spawn(pay_while_linked) for _ in range(8)]
        check("a linked node says relayed", until(lambda: len(relayed) > 20, DELIVERY_S), node)
        network.wires.isolate(node)
        sleep(0.2)
        began, answer = now(), pay(network, node, stranded := make(), "?until=relayed")
        is_true = (answer.get("code"), answer.get("relayed")) == ("accepted", False) and now() - began < 12
        check("a node that is cut off accepts, and does not say relayed", is_true, (node, answer))
        for payer in payers:
            payer.join()
        for body in relayed:
            check("what was relayed spreads without its origin", all(it.serves(body) for it in others), (node, id_of(body)))
        network.wires.isolate(node, False)
    network.await_readiness(node)
    check("asking again gets a receipt", pay(network, node, stranded, "?until=relayed").get("relayed"), node)


def start_at_times(node):
    lines = node.listing()
    for line in random.sample(lines, 4):
        time_ms = line["admitted_at_ms"] + random.choice([0, 1])
        first = next((place for place, it in enumerate(lines) if it["admitted_at_ms"] >= time_ms), len(lines))
        expected, found = [it["id"] for it in lines[first:]], node.ids(f"&from={time_ms}")
        check("from=MS starts with the first admission since", found == expected, (node, len(found), len(expected)))
