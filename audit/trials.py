"""The stories. Most checks are made by the network and its clients, whatever the story; here are the others."""

import os
import random

from history import HEAL_S
from network import Network
from node import command
from pipes import Ledger, Submitter
from record import Trial, check, log, now, sleep, spawn, together, until
from transactions import id_of, make


def storm():
    """Every kind of restart, a pause, and partitions with restarts on both sides."""
    network = Network(6, rate=1200)
    a, b, c, d, e, f = network.nodes
    sleep(8)
    network.copy_folder(b)
    catching_up = []
    for node, how in [(a, "kill"), (c, "power"), (f, "power"), (d, "SIGTERM"), (e, "power")]:
        network.restart(node, how, must_catch_up=False)
        catching_up.append(spawn(network.await_readiness, node))
        sleep(1)
    for thread in catching_up:
        thread.join()
    network.pause(c, 13)
    sleep(3)
    partition = spawn(network.partition, [a, b, f], 22)
    sleep(6)
    together((network.restart, a, "power"), (network.restart, d, "kill"))
    partition.join()
    sleep(1)
    network.restart(e, "power", down_s=0.1)
    sleep(12)
    network.restart(f, "empty folder")
    network.restart(b, "old folder")
    network.restart(c, "damage")
    sleep(3)
    network.partition([d], 15)
    sleep(12)
    network.finish()
    network.stop()


def expiry():
    """Faults that last longer than a transaction lives."""
    network = Network(4, rate=500, ttl_s=12, clock_error_s=3)
    a, b, c, d = network.nodes
    sleep(12)
    network.copy_folder(b)
    sleep(6)
    network.restart(a, "power")
    network.pause(c, 22)
    sleep(4)
    network.restart(d, "kill", down_s=10)
    sleep(4)
    network.restart(b, "old folder")
    network.partition([a], 18)
    sleep(10)
    network.restart(d, "empty folder")
    sleep(8)
    network.finish()
    network.stop()


def full():
    """One node fills its pool and another its disk, and both lose power."""
    limit = ["--max-pool-size=16MiB"]
    network = Network(3, rate=90, ttl_s=40, clock_error_s=5, size=5000, flags=lambda node: limit * (node.number == 0))
    small, other, _ = network.nodes

    def submit_large(node):
        return node.submit(network.history.send(make(size=60000)))["code"]

    def repeat(node):
        return network.history.sent[list(node.confirmed)[-1]]

    with network.fault("full pool", small):
        sleep(3)
        refusal = next((code for code in (submit_large(small) for _ in range(400)) if code != "accepted"), None)
        check("a full node is busy and not ready", (refusal, small.status_of("/readyz")) == ("busy", 503), refusal)
        bodies = [b"\2" + make()[1:], repeat(small), make(created_ms=1000), make([id_of(make())])]
        codes = [small.submit(body)["code"] for body in bodies]
        check("refusals come in order", codes == ["invalid", "accepted", "clock", "busy"], codes)
        sleep(6)
        network.restart(small, "power", must_catch_up=False)
        with network.fault("full disk", other):
            other.afflict(disk_is_full=True)
            sleep(5)
            outcome = submit_large(other), other.status_of("/readyz")
            check("a full disk is busy and not ready", outcome == ("busy", 503), outcome)
            check("refusals come in order", other.submit(repeat(other))["code"] == "accepted", "with a full disk")
            other.afflict()
            sleep(2)
        network.restart(other, "power", must_catch_up=False)
        network.size = 200
        for _ in range(50):
            check("the pool stays within its size", small.size() <= 16 << 20, small.size())
            sleep(1)
    check("expiry makes room", until(small.is_ready, 20) and submit_large(small) == "accepted")
    sleep(12)
    network.finish(busy_share_max=1)
    network.stop()


def discovery():
    """Nodes that were given one seed outlive it, and heal a partition in which neither side misses the other."""
    outbound = 3
    flags = [f"--outbound={outbound}", "--log-level=debug"]
    network = Network(12, rate=360, diallers=2, seeds=1, flags=lambda _: flags)
    seed, *rest = network.nodes

    def has_its_links(node):
        dialled = [link["dialled"] for link in node.json("/v1/status")["links"] if link["dialled"]]
        log("links", node.number, dialled)
        return len(dialled) >= outbound

    for node in network.nodes:
        check("a node finds its peers from one seed", until(lambda: has_its_links(node), 20), node)
    afresh = rest[2]
    afresh.takes_clients, emptied_at = False, now() + 30
    sleep(12)
    with network.fault("gone", seed):
        seed.kill()
        seed.takes_clients = False
        for node, how in [(rest[0], "kill"), (rest[-1], "power"), (rest[1], "SIGTERM"), (afresh, "afresh")]:
            sleep(max(0, emptied_at - now()) if node is afresh else 0)
            network.restart(node, how)
            check("a node finds its peers again without the seed", until(lambda: has_its_links(node), 20), (node, how))

        partition = spawn(network.partition, rest[::2], 90)
        sleep(30)
        network.restart(rest[4], "power")
        network.restart(rest[5], "kill")
        sleep(45)
        for node in rest:
            check("a node replaces the links that a partition took", has_its_links(node), node)
        partition.join()
        sleep(HEAL_S)
        seed.start()
    network.finish()
    network.stop()


def commands():
    """`submit` and `watch` run on while the nodes that they use fail, one by one and all at once."""
    token, token_file = os.urandom(16).hex(), Trial.folder / "token"
    token_file.write_text(token)
    flags = [f"--api-token-file={token_file}"]

    def lock(node):
        node.headers["Authorization"] = f"Bearer {token}"
        return flags

    def cut_power(node, found):
        found.update(network.restart(node, "power", down_s=4, must_catch_up=False))

    network = Network(4, rate=240, flags=lock)
    history, (a, b, c, d) = network.history, network.nodes
    submitter = Submitter(history, [a, b, c], flags)
    steady, crashing = Ledger(history, [d, a, b], flags), Ledger(history, [b, d, c], flags)
    sleep(12)
    network.copy_folder(d)
    network.restart(a, "power", down_s=8)
    crashing.crash()
    network.pause(b, 13)
    network.restart(d, "old folder")
    crashing.crash()
    network.restart(d, "empty folder", down_s=8)
    network.restart(c, "kill")
    crashing.crash()

    # Cut off from each other, the nodes can confirm only what they alone hold. Then all lose power.
    with network.fault("blackout", *network.nodes):
        for node in network.nodes:
            network.wires.isolate(node)
        sleep(3)
        found, confirmed = set(), submitter.ids[:]
        together(*[(cut_power, node, found) for node in network.nodes])
    for id in confirmed:
        check("an ID from submit survives a blackout", id in found, id)

    sleep(10)
    network.partition([a], 15)
    crashing.crash()
    sleep(10)
    submitter.finish()
    network.finish()
    for ledger in steady, crashing:
        ledger.finish()
    log("summary", f"submit confirmed {len(submitter.ids)}, and watch printed {len(steady.booked)}")
    try_exits(network, submitter, flags)


def try_exits(network, submitter, flags):
    first, second = network.nodes[:2]
    apis = [f"--api={first.api}", f"--api={second.api}"]
    check("a token is needed", command("submit", *apis, input=b"payment")[:2] == (1, b""))

    first.kill()
    ids = random.sample(submitter.ids, 100)
    status, output, _ = command("get", "--whole", "--format=hex", *apis, *flags, *ids)
    expected = [network.history.sent[id].hex() for id in ids]
    check("get prints what was sent, from a node that is up", (status, output.decode().split()) == (0, expected))

    second.kill()
    body = make()
    status, output, errors = command("submit", "--whole", "--patience=1s", *apis, *flags, input=body)
    check("with no node, submit ends with 3 and names the ID", status == 3 and not output and id_of(body) in errors)
    check("with no node, get ends with 3", command("get", "--patience=1s", *apis, *flags, ids[0])[:2] == (3, b""))
