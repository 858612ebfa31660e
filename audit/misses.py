#!/usr/bin/env python3
"""Measures, on real nodes, what it costs to ask the peers before a 404, and checks each figure against its limit.

    audit/misses.py target/release/tidewire [PART...] [--peers OTHER_BINARY] [--node OTHER_BINARY]

One node dials 32 listeners, and one more node dials it. The parts are fresh, latency, frozen, load and idle.
`--peers` runs all those peers from another release, and `--node` the node that is asked. It exits with 1 if a limit is broken.
"""

import argparse
import collections
import json
import os
import random
import selectors
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "cases"))

from delay import Line
from harness import Node, id_of, make, need, now, say, until

PEERS = 32
RATE = 1000


class Network:
    def __init__(self, program: str, peers_program: str) -> None:
        self.peers = [Node("peer", "--no-discovery", listens=True, program=peers_program) for _ in range(PEERS)]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda at: self.peers[at].start(*(self.peers[at - it] for it in (1, 5, 11))), range(PEERS)))
        self.line = Line(lambda: self.peers[-1].address)
        self.node = Node("node", "--no-discovery", *self.peers[:-1], self.line, listens=True, program=program).start()
        self.dialler = Node("dialler", "--no-discovery", self.node, program=peers_program).start()
        need(until(lambda: self.node.status()["peers"]["outbound"] == PEERS, 60), "the node has too few links")
        need(until(lambda: all(it.get(make()) == 404 for it in [self.node, self.dialler, *self.peers]), 60, 0.5))
        time.sleep(5)

    def received(self, kind: str = "") -> float:
        """The bytes of that kind, or of all but first copies, that all nodes have received."""
        lines = [line for it in [self.node, self.dialler, *self.peers] for line in it.ask("/metrics")[1].decode().splitlines()]
        counts = [it for it in lines if it.startswith("tidewire_peer_received_bytes_total") and kind in it]
        return sum(float(it.split()[-1]) for it in counts if '"transactions"' not in it)

    def pay_for(self, seconds: float) -> None:
        """Steady load, half of it at the node that is asked."""
        began = time.monotonic()
        for step in range(int(seconds * 20)):
            time.sleep(max(0.0, began + step / 20 - time.monotonic()))
            (self.node if step % 2 else random.choice(self.peers[8:])).batch([make() for _ in range(RATE // 20)])

    def delivery_ms(self, from_ms: int) -> list[float]:
        """For each payment since then, how long it took to the last of the node, its dialler and six peers."""
        time.sleep(4)
        took: dict[str, list[int]] = collections.defaultdict(list)
        for node in [self.node, self.dialler, *self.peers[:6]]:
            for line in node.ask(f"/v1/admissions?follow=false&partial=true&from={from_ms}")[1].splitlines():
                if "id" in (it := json.loads(line)):
                    took[it["id"]].append(it["admitted_at_ms"] - int(it["id"][:16], 16))
        return [max(it) if len(it) == 8 else float("inf") for it in took.values()]


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def miss(node: Node, rate: int, seconds: float) -> tuple[collections.Counter[int], list[float]]:
    """Asks at this rate for IDs that nobody has, stamped in the last minute. Gives the statuses, and the times in ms."""
    selector, idle = selectors.DefaultSelector(), [node.connect() for _ in range(min(600, 3 * rate))]
    statuses: collections.Counter[int] = collections.Counter()
    times: list[float] = []
    began, sent = time.monotonic(), 0
    while len(times) < rate * seconds:
        while idle and sent < min(time.monotonic() - began, seconds) * rate:
            unknown = f"{now() - random.randrange(60_000):016x}{os.urandom(32).hex()}"
            idle[-1].sendall(f"GET /v1/transactions/{unknown} HTTP/1.1\r\nHost: {node.api}\r\n\r\n".encode())
            selector.register(idle[-1], selectors.EVENT_READ, (idle.pop(), began + sent / rate, b""))
            sent += 1
        for key, _ in selector.select(0.001):
            connection, due, answer = key.data
            need(data := connection.recv(4096), "the node hung up")
            selector.modify(connection, selectors.EVENT_READ, (connection, due, answer + data))
            if data.rstrip().endswith(b"}"):
                selector.unregister(connection)
                idle.append(connection)
                statuses[int((answer + data)[9:12])] += 1
                times.append(1000 * (time.monotonic() - due))
    for connection in idle:
        connection.close()
    return statuses, times


def describe(statuses: collections.Counter[int], times: list[float]) -> str:
    return f"{dict(statuses)}, median {percentile(times, 0.5):.1f} ms, p99 {percentile(times, 0.99):.1f}, most {max(times):.1f}"


def fresh(network: Network) -> bool:
    """A payment that a linked peer has just accepted is never denied."""

    def pay_and_ask(holder: Node) -> int:
        payment = make(created=now() - random.choice([0, 0, 30_000]))
        holder.pay(payment)
        return int(network.node.get(id_of(payment)))

    is_sound = True
    for name, holders in [("outbound", random.choices(network.peers, k=300)), ("inbound", [network.dialler] * 300)]:
        with ThreadPoolExecutor(8) as pool:
            statuses = collections.Counter(pool.map(pay_and_ask, holders))
        say(f"just accepted by an {name} peer: {dict(statuses)}")
        is_sound &= 404 not in statuses
    return is_sound


def latency(network: Network) -> bool:
    """A 404 takes the slowest peer's round trip, and at most 30 ms more."""
    is_sound = True
    for round_trip_ms in (0, 200):
        network.line.delay_s = round_trip_ms / 2000
        statuses, times = miss(network.node, 50, 6)
        say(f"slowest peer {round_trip_ms} ms away: {describe(statuses, times)}")
        is_sound &= set(statuses) == {404} and percentile(times, 0.99) <= round_trip_ms + 30
    network.line.delay_s = 0
    return is_sound


def frozen(network: Network) -> bool:
    """One frozen peer stops every 404 while it is linked, and none once its link has ended or as it comes back."""
    process = network.peers[20].process
    process.send_signal(signal.SIGSTOP)
    began = time.time()
    threading.Timer(14, process.send_signal, [signal.SIGCONT]).start()
    linked, _ = miss(network.node, 5, 4)
    time.sleep(max(0, began + 11 - time.time()))
    statuses, times = miss(network.node, 50, 11)
    say(f"one peer frozen for 14 s: {set(linked)} at first, and from 11 s to 22: {describe(statuses, times)}")
    return set(linked) == {503} and set(statuses) == {404}


def load(network: Network) -> bool:
    """5,000 misses a second slow no delivery, and cost under 2 MB/s."""
    seconds, delivery = 15, []
    for rate in (0, 5000):
        from_ms, before = now(), (network.received(), network.node.cpu_seconds())
        with ThreadPoolExecutor(1) as pool:
            paying = pool.submit(network.pay_for, seconds)
            statuses, times = miss(network.node, rate, seconds)
            paying.result()
        cpu = (network.node.cpu_seconds() - before[1]) / seconds
        cost = (network.received() - before[0]) / seconds
        took = network.delivery_ms(from_ms)
        delivery.append((percentile(took, 0.5), percentile(took, 0.99), cost))
        say(f"{rate} misses a second: delivery {delivery[-1][:2]} ms at the median and p99, {cpu:.0%} of a core")
    extra = delivery[1][2] - delivery[0][2]
    say(f"those cost {extra / 1e6:.2f} MB/s, both ways and with all framing: {describe(statuses, times)}")
    return set(statuses) == {404} and extra < 2e6 and delivery[1][1] <= 1.1 * delivery[0][1] + 50


def idle(network: Network) -> bool:
    """With nobody asking, no question is sent. Compare the overhead with that of another release."""
    before = network.received(), network.received('"questions"')
    network.pay_for(20)
    overhead, questions = network.received() - before[0], network.received('"questions"') - before[1]
    say(f"nobody asks: {overhead / (20 * RATE * (PEERS + 2)):.1f} B of overhead for each payment and node, {questions:.0f} B of questions")
    return questions == 0


def main() -> int:
    parts: dict[str, Callable[[Network], bool]] = {it.__name__: it for it in (idle, fresh, latency, load, frozen)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("parts", nargs="*")
    parser.add_argument("--peers")
    parser.add_argument("--node")
    options = parser.parse_intermixed_args()
    network = Network(options.node or options.binary, options.peers or options.binary)
    broken = [name for name in options.parts or parts if not parts[name](network)]
    say(f"broken: {', '.join(broken)}" if broken else "all limits are kept")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
