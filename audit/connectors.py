"""The followers and the bridge that we ship, at 2,000 tx/s, while one of their two nodes at a time is in trouble."""

import base64
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import shutil
import socket
import struct
import subprocess
import sys
from collections import Counter
from hashlib import sha256
from pathlib import Path

from history import HEAL_S
from node import API_PORT, ENVIRONMENT, NO_ANSWER, PEER_PORT, PROXY_PORT, Node, launch, processes
from record import Trial, check, log, now, sleep, spawn, until
from transactions import framed, id_of, stamp, wrap
from wires import Wires

RATE, BATCH, TROUBLE_S, LEGACY_PORT = 2000, 200, 35, 27403
LEDGER = Path(__file__).parent.parent / "examples" / "ledger.py"


class Star:
    """A listener, and two nodes that only dial it."""

    def __init__(self, *flags, clock_errors_s=(0, 0)):
        self.core, *self.pair = nodes = [Node() for _ in range(3)]
        self.wires, self.clock_errors_s = Wires({node: node.ip for node in nodes}), dict(zip(self.pair, clock_errors_s))
        self.core.flags = [*flags, f"--listen={self.core.ip}:{PEER_PORT}"]
        self.core.start()
        for node in self.pair:
            node.flags = [*flags, f"--proxy={node.ip}:{PROXY_PORT}", f"--seed={self.core.ip}:{PEER_PORT}"]
            node.afflict(self.clock_errors_s[node])
            node.start()

    def trouble_each_in_turn(self):
        """Each lasts for longer than a payment may be late, or else ends by itself."""
        for node, trouble in zip(itertools.cycle(self.pair), [self.full, self.cut_off, self.behind, self.damaged]):
            log("fault", trouble.__name__, node.number)
            trouble(node)
            check("a linked node becomes ready", until(node.is_ready, HEAL_S), (node, trouble.__name__))
            sleep(3)

    def full(self, node):
        node.stop()
        node.flags.append(f"--max-pool-size={max(node.size(), 8 << 20)}")
        node.start()
        sleep(TROUBLE_S)
        check("the node was really full", not node.is_ready(), node)
        node.stop()
        node.flags.pop()
        node.start()

    def cut_off(self, node):
        self.wires.isolate(node)
        sleep(TROUBLE_S)
        self.wires.isolate(node, False)

    def behind(self, node):
        node.kill()
        shutil.rmtree(node.folder)
        node.start()

    def damaged(self, node):
        node.kill()
        for path in node.folder.glob("pool/*.segment"):
            with open(path, "r+b") as file:
                os.pwrite(file.fileno(), os.urandom(4096), path.stat().st_size * 3 // 4)
        node.start()
        sleep(10)


def paced(is_wanted):
    """Comes round once for each batch."""
    for due in itertools.count(now(), BATCH / RATE):
        if not is_wanted():
            return
        sleep(max(0, due - now()))
        yield


def followed():
    """`watch` and `ledger.py` follow for three lifetimes, with two addresses and behind a load balancer."""
    star = Star("--ttl=45s", "--max-clock-error=5s")
    check("a linked node becomes ready", until(lambda: all(node.is_ready() for node in star.pair), 20))
    layouts = {"two addresses": ",".join(node.api for node in star.pair), "a balancer": balance(star.pair)}
    parents, accepted, is_paying = {}, {}, True
    followers = [Follower(kind, name, api, parents) for kind in ("watch", "ledger.py") for name, api in layouts.items()]

    def pay():
        last = []
        for _ in paced(lambda: is_paying):
            named = [last[serial : serial + 1] for serial in range(BATCH)]
            bodies = [wrap(os.urandom(100).hex().encode(), max([int(now() * 1000), *map(stamp, it)]), it) for it in named]
            parents.update(zip(map(id_of, bodies), named))
            with contextlib.suppress(*NO_ANSWER):
                answers = star.core.request("/v1/batches", framed(bodies))[1]
                if answers.count(b'"accepted"') == BATCH:
                    last = [id_of(body) for body in bodies]
                    accepted.update(dict.fromkeys(last, now()))

    began, payer = now(), spawn(pay)
    sleep(50)
    star.trouble_each_in_turn()
    is_paying = False
    payer.join()
    check("the load was real", len(accepted) >= 0.9 * RATE * (now() - began), len(accepted))
    until(lambda: all(accepted.keys() <= follower.booked.keys() for follower in followers), HEAL_S)
    for follower in followers:
        follower.judge(accepted)


class Follower:
    def __init__(self, kind, layout, api, parents):
        self.name, self.parents, self.booked = f"{kind} with {layout}", parents, {}
        path = Trial.folder / self.name.replace(" ", "-")
        program, arguments = (None, ["watch"]) if kind == "watch" else (sys.executable, [LEDGER, f"{path}.sqlite"])
        self.log = Path(f"{path}.log")
        with open(self.log, "w") as errors:
            pipes, environment = {"stdout": subprocess.PIPE, "stderr": errors}, ENVIRONMENT | {"TIDEWIRE_API": api}
            self.process = launch(*arguments, environment=environment, program=program, **pipes)
        spawn(self.read)

    def read(self):
        for id in (line[:80].decode() for line in self.process.stdout):
            has_parents = all(parent in self.booked for parent in self.parents[id])
            check("a follower books parents first", has_parents, (self.name, id))
            self.booked.setdefault(id, now())

    def judge(self, accepted):
        delays = [self.booked[id] - at for id, at in accepted.items() if id in self.booked]
        check("a follower keeps running", self.process.poll() is None, self.name)
        check("a follower books every accepted payment", len(delays) == len(accepted), (self.name, len(delays)))
        check("it does so within 30 s", max(delays) <= HEAL_S, (self.name, max(delays)))
        check("one that has missed nothing gives no warning", "may have expired unread" not in self.log.read_text(), self.name)
        log("summary", f"{self.name} at most {max(delays):.0f} s")


def balance(nodes):
    """Gives an address that leads each connection to the next node, whatever state that is in."""
    server = socket.create_server((f"{Trial.subnet}.200", API_PORT))

    def carry(source, sink):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with sink, contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        for node in itertools.cycle(nodes):
            with server.accept()[0] as near, contextlib.suppress(OSError):
                with socket.create_connection((node.ip, API_PORT)) as far:
                    spawn(carry, near.dup(), far.dup())
                    spawn(carry, far.dup(), near.dup())

    processes.append(multiprocessing.get_context("fork").Process(target=serve))
    processes[-1].start()
    return "%s:%d" % server.getsockname()


def spanned():
    """Two bridges, whose nodes only dial and start empty. Each shares a wrong clock with its node."""
    if not (program := Trial.binary.with_name("bridge")).exists():
        return log("summary", "skipped, since there is no bridge beside the command")
    errors_s = [sign * random.choice([random.randint(0, 119), 70, 119]) for sign in random.sample([1, -1], 2)]
    star, address = Star(clock_errors_s=errors_s), (f"{Trial.subnet}.200", LEGACY_PORT)
    with open(Trial.folder / "bridge.log", "w") as errors:
        launch("stand-in", "--listen", "%s:%d" % address, program=program, stderr=errors)
        sleep(1)
        for node in star.pair:
            shim = {"LD_PRELOAD": str(Trial.shim), "AUDIT_DIALS": str(node.folder.with_suffix(".dials"))}
            arguments = ["run", "--api", node.api, "--legacy", "%s:%d" % address]
            launch(*arguments, environment=ENVIRONMENT | shim, program=program, stderr=errors)
    link, paid, is_paying = socket.create_connection(address), 0, True

    def pay():
        nonlocal paid
        last = [b""] * BATCH
        for _ in paced(lambda: is_paying):
            payments = [struct.pack(">QB", int(now() * 1000), len(it) // 32) + it + os.urandom(100) for it in last]
            link.sendall(framed(payments))
            last, paid = [sha256(payment).digest() for payment in payments], paid + BATCH

    def drain():
        while link.recv(1 << 20):
            pass

    payer, _ = spawn(pay), spawn(drain)
    sleep(30)
    star.trouble_each_in_turn()
    is_paying = False
    payer.join()
    until(lambda: star.core.json("/v1/status")["transactions"] >= paid, HEAL_S + 30)
    sleep(5)
    carriers = Counter(carried_by(star.core))
    check("every legacy payment crosses", len(carriers) == paid, f"{len(carriers)} of {paid}")
    check("each punctual payment becomes one transaction", carriers.total() == len(carriers), carriers.total())
    log("summary", f"clocks {errors_s} s ahead; {paid} payments, as {carriers.total()} transactions")


def carried_by(node):
    with node.open("/v1/admissions?follow=false&partial=true&bodies=true") as response:
        for body in (base64.b64decode(json.loads(line)["body"]) for line in response):
            yield body[-100:]
