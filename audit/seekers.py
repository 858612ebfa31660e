"""Stories of those who begin at a time, wait for a payment, or carry payments in from another network, while nodes ail."""

import base64
import contextlib
import hashlib
import itertools
import json
import os
import random
import socket
import struct

from aftermath import pay_all, settle, strike
from crossed import finish, take_away
from history import DELIVERY_S, HEAL_S
from network import Network
from node import NO_ANSWER, launch, parse_lines
from pipes import Ledger, Submitter
from record import Trial, check, log, now, sleep, spawn, together, until
from transactions import framed, id_of, make, wrap
from twofold import AILMENTS

LEGACY_PORT = 27403
# How old each wallet's payments are. The last gets another stamp if it is wrapped again, which mends no lost parent.
AGES_MS = 0, 0, 59_000


def seekers():
    """Clocks step to and fro, files are cut short and put right, and nodes lose power, under feeds from a time and waiters."""
    network = Network(4, rate=120)
    history, ailing = network.history, network.nodes[2:]
    submitter, ledger = Submitter(history, ailing + network.nodes[:1], []), Ledger(history, network.nodes[::-1], [])
    for node in ailing:
        node.clock_lead_s, node.unreadable_until, node.is_damaged = 3 * 3600, now() + 3600, True
        network.clients += [spawn(client, network, node) for client in (seeker, seeker, seeker, waiter)]
    sleep(DELIVERY_S + 2)
    deadline = now() + 100
    with network.fault("steps, short files and losses of power", *network.nodes):
        together(*[(unsettle, network, node, deadline) for node in ailing])
    submitter.finish()
    settle(network)
    network.finish(busy_share_max=1)
    ledger.finish()
    network.stop()


def unsettle(network, node, deadline):
    node.takes_clients, blows = False, itertools.cycle(random.sample(["nothing", "power", "short file"], 3))
    while now() < deadline:
        dials = random.choice([{"clock_ahead_s": -30}, {"clock_ahead_s": 30}] * 2 + list(AILMENTS.values()))
        blow = next(blows)
        log("struck", node.number, dials, blow)
        node.afflict(**dials)
        sleep(random.uniform(0, 2))
        if blow == "power":
            node.kill()
            node.lose_power()
            node.afflict(**dials | {"reads_fail": False})
            node.start()
        elif blow == "short file":
            shorten_for_a_while(node)
        sleep(random.uniform(1, 3))
        node.afflict()
        sleep(random.uniform(0, 4))


def shorten_for_a_while(node):
    """The newest finished segment loses its end, and then a whole copy is renamed over it."""
    for segment in sorted(node.folder.glob("pool/*.segment"))[-2:-1]:
        with contextlib.suppress(FileNotFoundError):
            copy, content = node.folder.with_suffix(".copy"), segment.read_bytes()
            copy.write_bytes(content)
            os.setxattr(copy, "user.synced", b"%d" % len(content))
            os.truncate(segment, max(0, len(content) - 20_000))
            sleep(random.uniform(1, 7))
            copy.rename(segment)


def seeker(network, node):
    """Opens a feed from a time that has come, pays at that node, and must find the payment whatever happens next."""
    while network.is_loaded:
        sleep(0.2)
        with contextlib.suppress(*NO_ANSWER):
            dials, time_ms = node.dials[:], node.json("/v1/status").get("time_ms")
            start = time_ms and node.json(f"/v1/admissions/page?from={time_ms}&limit=1&partial=true")
            if not start or "next" not in start or dials != node.dials[:]:
                continue
            sleep(random.uniform(0, 2))
            for id in pay_all(network, node, [make()]):
                sleep(random.uniform(0, 3))
                check("a feed from a time that has come skips nothing", finds(node, start["next"], id), (node, time_ms, id))


def finds(node, cursor, id):
    """Reads on until the node says that there is no more, and that this is the whole."""
    deadline = now() + 2 * HEAL_S
    while now() < deadline:
        with contextlib.suppress(*NO_ANSWER):
            page = node.json(f"/v1/admissions/page?partial=true&wait=1ms&after={cursor}")
            if any(line["id"] == id for line in page.get("admissions", [])):
                return True
            if not page.get("more", True) and not page["partial"]:
                return False
            cursor = page.get("next", cursor)
        sleep(0.05)
    return False


def waiter(network, node):
    """Waits for what a sound node has accepted. Once this node serves that to others, the waiter must have it within a second."""
    while network.is_loaded:
        sleep(0.1)
        id, answers = random.choice(list(network.nodes[0].confirmed)[-random.choice([5, 5000]) :] or [None]), []

        def wait():
            with contextlib.suppress(*NO_ANSWER):
                answers.append(node.request(f"/v1/transactions/{id}?wait=12s")[0])

        if id:
            waiting = spawn(wait)
            waiting.join(0.5)
            while waiting.is_alive() and node.status_of("/v1/transactions/" + id) != 200:
                sleep(0.1)
            dials = node.dials[:]
            waiting.join(1)
            is_left_out = waiting.is_alive() and dials == node.dials[:] and node.status_of("/v1/transactions/" + id) == 200
            check("a waiter is served as soon as others are", not is_left_out, (node, id, now()))
            waiting.join()
            check("a waiter is denied nothing that has had time to arrive", answers != [404], (node, id, now()))


def bridged():
    """The only bridge's node loses the only copies of parents, ails, crashes and is emptied, while chains cross both ways."""
    if not (program := Trial.binary.with_name("bridge")).exists():
        return log("summary", "skipped, since there is no bridge beside the command")
    network = Network(3, rate=60)
    far, _, near = network.nodes
    near.has_other_clients, address = True, (f"{Trial.subnet}.200", LEGACY_PORT)
    with open(Trial.folder / "bridge.log", "w") as errors:
        launch("stand-in", "--listen", "%s:%d" % address, program=program, stderr=errors)
        sleep(1)
        launch("run", "--api", near.api, "--legacy", "%s:%d" % address, program=program, stderr=errors)
    legacy = Legacy(network, address, far)
    sleep(DELIVERY_S + 2)
    with network.fault("a bridge's node in trouble", *network.nodes):
        for ailment, blow in zip(random.sample(list(AILMENTS), 5), itertools.cycle(["power", "afresh", "pause"])):
            strike(network, near, ailment, blow)
            sleep(3)
        network.await_readiness(near)
        sleep(5)
        lose_parents(network, near)
        sleep(HEAL_S)
        check("a parent was really lost", near.status_of("/readyz") == 503, near)
        legacy.judge()


def lose_parents(network, node):
    """Damage takes some of what crossed while the node was cut off, so that no peer has it."""
    node.takes_clients, node.is_damaged, node.unreadable_until = False, True, now() + 3600
    network.wires.isolate(node)
    sleep(1.5)
    lines = parse_lines(node.request("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines())
    bodies = [body for body in (base64.b64decode(line["body"]) for line in lines) if b"legacy" in body]
    for each in network.nodes:  # The peers too, or the wires would give them what was under way.
        each.kill()
    node.spoil(*bodies[-24:-18])
    together(*[(each.start,) for each in network.nodes])
    network.wires.isolate(node, False)


class Legacy:
    """Wallets that spend their last payment on the legacy network, and one on Tidewire that follows the bridges' rule."""

    def __init__(self, network, address, node):
        self.network, self.node, self.link = network, node, socket.create_connection(address)
        self.inbound, self.outbound, self.heard, self.is_paying = set(), set(), set(), True
        self.payer = spawn(self.pay)
        spawn(self.listen)

    def pay(self):
        last = [b""] * len(AGES_MS)
        while self.is_paying:
            time_ms = int(now() * 1000)
            heads = [struct.pack(">QB", time_ms - age_ms, len(it) // 32) + it for age_ms, it in zip(AGES_MS, last)]
            payments = [head + b"legacy" + os.urandom(200) for head in heads]
            self.link.sendall(framed(payments))
            self.inbound.update(payments)
            last = [hashlib.sha256(payment).digest() for payment in payments]
            own = struct.pack(">QB", time_ms, 0) + os.urandom(200)
            self.outbound.update([own] * len(pay_all(self.network, self.node, [wrap(own, time_ms)])))
            sleep(0.1)

    def listen(self):
        with self.link.makefile("rb") as stream:
            while size := stream.read(4):
                self.heard.add(stream.read(int.from_bytes(size, "big")))

    def carried(self):
        lines = parse_lines(self.node.request("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines())
        return [body[10 + 40 * body[9] :] for body in (base64.b64decode(line["body"]) for line in lines)]

    def judge(self):
        self.is_paying = False
        self.payer.join()
        until(lambda: self.inbound <= {*self.carried()} and self.outbound <= self.heard, HEAL_S)
        carried = [payment for payment in self.carried() if payment in self.inbound]
        check("every legacy payment crosses", self.inbound <= {*carried}, len(self.inbound - {*carried}))
        check("every payment crosses to the legacy network", self.outbound <= self.heard, len(self.outbound - self.heard))
        log("summary", f"{len(self.inbound)} in, as {len(carried)} transactions; {len(self.outbound)} out")
