"""Stories that end by asking whether the faults cost only time: every node must be ready, answer for the whole, and agree."""

import contextlib
import math
import os
import random
import shutil
import signal

from compound import spend_the_last
from crossed import ask_for, finish, is_imported, retire, watch
from history import DELIVERY_S, HEAL_S
from network import Member, Network
from node import NO_ANSWER, PEER_PORT
from payees import Rover
from record import Trial, check, log, now, sleep, spawn, together, until
from recovery import holds
from transactions import id_of, make, stamp
from twofold import AILMENTS

# No time is promised for becoming whole, and among late stamps each return takes about 35 s: see W1's cost.
SETTLE_S = 2 * HEAL_S
# What T600 breaks.
UNPROVEN = [
    "a node says not_ready only for a cause",
    "a node that no fault troubles says what is absent",
    "once faults are over, every node says what is absent",
    "once faults are over, every node gives a digest",
]


def latecomer(network, spread_s, size=400):
    """Fifty payments a second from wallets whose clocks are wrong. Half spend the one before."""
    while network.is_loaded:
        sleep(0.1)
        if (node := random.choice(network.nodes)).takes_clients:
            pay_all(network, node, scattered(5, spread_s, size))


def scattered(count, spread_s, size):
    bodies = []
    for stamp_ms in sorted(int((now() + random.uniform(-spread_s, spread_s)) * 1000) for _ in range(count)):
        bodies.append(make(list(map(id_of, bodies[-1:])) * random.randrange(2), size, stamp_ms))
    return bodies


def pay_all(network, node, bodies):
    """Gives the IDs of those that were accepted, which are then owed like any other."""
    history, confirmed, ids = network.history, node.confirmed, []
    with contextlib.suppress(*NO_ANSWER):
        ids = [it["id"] for it in node.submit_batch(list(map(history.send, bodies))) if it["code"] == "accepted"]
    for id in ids:
        history.accepted.setdefault(id, (now(), {node}))
        confirmed.setdefault(id, now())
    return ids


def settle(network):
    """Every node must become whole while the load goes on. Then that ends, and they are compared."""
    began, history, nodes = now(), network.history, network.nodes

    def refusals(path):
        return [(node, answer) for node in nodes if (answer := node.request(path))[0] != 200]

    with network.fault("settling", unsettled=nodes, settles_s=0):
        for promise, path in ("is ready", "/readyz"), ("gives a digest", "/v1/digest"):
            is_kept = until(lambda: not refusals(path), began + SETTLE_S - now())
            check(f"once faults are over, every node {promise}", is_kept, refusals(path))
    settled_s = now() - began
    for node, _ in [] if is_kept else refusals("/v1/digest"):
        node.refuses_the_whole = True
    network.is_loaded = False
    for client in network.clients:
        client.join()

    def digests():
        path = f"/v1/digest?from_ms={int((now() - history.life_s + 5) * 1000)}"
        return [node.json(path + node.partial()).get("sha256") for node in nodes]

    check("once faults are over, all digests agree", until(lambda: len({*digests()} - {None}) == 1 and all(digests()), HEAL_S))
    stamps = list(map(stamp, random.choices(history.unexpired(list(history.accepted), DELIVERY_S), k=100)))
    absent = [id_of(make(created_ms=stamp_ms)) for stamp_ms in stamps]
    unproven = [sum(node.code_of("/v1/transactions/" + id) != "not_found" for id in absent) for node in nodes]
    check("once faults are over, every node says what is absent", not any(unproven), unproven)
    log("summary", f"settled in {settled_s:.0f} s; of 100 stamps, {unproven} are unproven")


def bereft(spread_s=0):
    """Listeners die for good while others are catching up from them. They hold nothing that the rest do not."""
    network = Network(8, rate=240)
    network.clients += [spawn(latecomer, network, spread_s)] if spread_s else []
    witness = network.nodes[0]
    watch(network, witness)
    network.stock(witness, 5000)
    sleep(DELIVERY_S + 2)
    for _ in range(3):
        doomed = random.choice(network.nodes[1:-1])
        doomed.takes_clients = False
        sleep(DELIVERY_S)
        die_during_a_catch_up(network, doomed)
    settle(network)
    finish(network)


def forsaken():
    """The same among wallets whose clocks are up to 100 s wrong."""
    bereft(spread_s=100)


def intestate():
    """The same, but they take their last payments with them. What they have shown is owed only until it expires."""
    network = Network(7, rate=210, ttl_s=30, clock_error_s=10)
    network.clients += [spawn(latecomer, network, 8)]
    watch(network)
    sleep(DELIVERY_S + 5)
    for _ in range(2):
        die_during_a_catch_up(network, random.choice(network.nodes[1:-1]), has_only_copies=True)
    with network.fault("debts expire", *network.nodes):
        sleep(network.history.life_s + 2 * network.history.clock_error_s)
    settle(network)
    finish(network)


def die_during_a_catch_up(network, doomed, has_only_copies=False):
    history, heirs = network.history, random.sample([node for node in network.nodes[1:] if node is not doomed], 3)
    blows = random.sample(["empty folder", "afresh", "power", "pause", "cut off"], 3)
    with network.fault(f"{doomed} dies for good, after {blows}", *network.nodes, settles_s=HEAL_S):
        for node in heirs:
            node.takes_clients = False
        sleep(2)
        network.wires.isolate(doomed, has_only_copies)
        returns = list(map(take_out, [network] * 3, heirs, blows))
        if has_only_copies:
            doomed.takes_clients = False
            doomed.submit_batch([history.send(body) for body in scattered(800, 5, 5000)])
        sleep(5)
        for node in network.nodes:
            network.wires.slow(node)
        together(*[(come_back,) for come_back in returns])
        network.wires.isolate(doomed, False)
        sleep(random.uniform(0.1, 3))
        network.wires.isolate(doomed, random.random() < 0.5)  # Its links fall silent, or are closed.
        doomed.kill()
        history.destructions.append((doomed, now()))
        network.nodes = [node for node in network.nodes if node is not doomed]
        sleep(3)
        for node in network.nodes:
            network.wires.slow(node, False)
            node.takes_clients = True


def take_out(network, node, blow):
    """Gives the way to bring it back."""
    log("struck", node.number, blow)
    if blow == "pause":
        node.process.send_signal(signal.SIGSTOP)
        return lambda: (setattr(node, "woke_at", now()), node.process.send_signal(signal.SIGCONT))
    if blow == "cut off":
        network.wires.isolate(node)
        return lambda: network.wires.isolate(node, False)
    if blow == "afresh":
        retire(network, node)
    else:
        node.stop() if blow == "SIGTERM" else node.kill()
        sleep(0.3)
        network.alter_folder(node, blow)
    return node.start


def tumult():
    """Nodes with two links each are struck three at a time, by an ailment and a blow, among chains and wrong clocks."""
    network = Network(8, rate=160, diallers=2, flags=lambda node: ["--outbound=2"])
    network.clients += [spawn(latecomer, network, 100)]
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.lines)]
    watch(network)
    sleep(DELIVERY_S + 2)
    deadline, idle = now() + 80, network.nodes[:]

    def strike_on():
        while now() < deadline:
            node = idle.pop(random.randrange(len(idle) - 2))
            strike(network, node, random.choice(list(AILMENTS)), random.choice(["power", "SIGTERM", "pause", "afresh", "cut off"]))
            idle.append(node)

    with network.fault("tumult", *network.nodes, settles_s=HEAL_S):
        together(*[(strike_on,)] * 3)
    settle(network)
    finish(network, rovers)


def strike(network, node, ailment, blow):
    """The ailment lasts through the blow, but for failing reads, with which no node can start. Nor can one make a pool on a full disk."""
    dials = AILMENTS[ailment]
    node.takes_clients, node.unreadable_until = False, math.inf
    node.clock_lead_s = max(node.clock_lead_s, dials.get("clock_ahead_s", 0))
    sleep(0.5)
    node.afflict(**dials)
    network.wires.isolate(node, ailment == "cut off")
    sleep(random.uniform(0, 3))
    come_back = take_out(network, node, blow)
    sleep(random.uniform(0, 4))
    dials = dials | {"reads_fail": False}
    node.afflict(**dials | ({} if (node.folder / "pool").exists() else {"disk_is_full": False}))
    come_back()
    node.afflict(**dials)
    sleep(random.uniform(0, 3))
    node.afflict()
    network.wires.isolate(node, False)
    is_kept = until(lambda: holds(node, list(node.confirmed)), DELIVERY_S)
    check("two troubles at once lose nothing", is_kept, (node, ailment, blow))
    node.takes_clients, node.unreadable_until = True, now() + 3


def dialling(node, *numbers):
    return ["--no-discovery", *(f"--seed={Trial.subnet}.{number + 1}:{PEER_PORT}" for number in numbers)]


def patient_sceptic(network, node, seconds):
    """Asks for what any node accepted so long ago."""
    history = network.history
    while network.is_loaded:
        sleep(0.05)
        if due := [id for id, (at, _) in list(history.accepted.items()) if at < now() - seconds]:
            with contextlib.suppress(*NO_ANSWER):
                ask_for(history, node, random.choice(due[-random.choice([100, len(due)]) :]))


def ferried():
    """Two pairs are joined only by a full node. It and they are struck while chains and late stamps cross."""
    limit, dials = "--max-pool-size=16MiB", [(1, 2), (0,), (0, 3), (2, 4), (3,)]
    network = Network(5, rate=100, seeds=0, flags=lambda node: dialling(node, *dials[node.number]) + [limit] * (node.number == 2))
    a, b, ferry, c, d = network.nodes
    network.clients += [spawn(latecomer, network, 100)]
    network.clients += [spawn(patient_sceptic, network, node, HEAL_S) for node in network.nodes]
    sleep(DELIVERY_S + 2)
    with network.fault("a full node between", *network.nodes, settles_s=HEAL_S):
        for _ in range(6):
            pay_all(network, a, [make(size=60_000) for _ in range(60)])
            sleep(1)
        check("the pool really filled", until(lambda: ferry.status_of("/readyz") == 503, DELIVERY_S), ferry)
        blows = [(ferry, "power"), (ferry, "pause"), (a, "power"), (c, "afresh"), (d, "empty folder"), (b, "cut off")]
        for node, blow in random.sample(blows, len(blows)):
            node.takes_clients = False
            sleep(2)
            come_back = take_out(network, node, blow)
            sleep(3)
            come_back()
            node.takes_clients = True
            sleep(random.uniform(4, 8))
        owed = [id for node in network.nodes for id in list(node.confirmed)]
        check("payments cross a full node", until(lambda: all(holds(node, owed) for node in (a, b, c, d)), HEAL_S))
        ferry.flags.remove(limit)
        network.restart(ferry, "SIGTERM", must_catch_up=False)
    settle(network)
    finish(network)


def trickle():
    """Every upload is capped. A heal brings a few late stamps among many shared ones, and its takers are struck meanwhile."""
    network = Network(4, rate=60, size=200, flags=lambda node: ["--max-upload=150kB"])
    holder, *takers = network.nodes
    network.clients += [spawn(latecomer, network, 100, 200)]
    sleep(DELIVERY_S + 2)
    with network.fault("a slow heal", *network.nodes, settles_s=HEAL_S):
        network.wires.cut_off([holder])
        sleep(15)
        own = [id for _ in range(5) for id in pay_all(network, holder, scattered(40, 100, 30_000))]
        check("a node that is cut off accepts", len(own) == 200, len(own))
        holder.takes_clients = False
        network.wires.cut_off([])
        doubters = [spawn(doubt_from, network, node, own, now() + HEAL_S) for node in takers]
        for node, blow in zip(takers, random.sample(["power", "pause", "afresh"], 3)):
            sleep(5)
            node.takes_clients = False
            come_back = take_out(network, node, blow)
            sleep(3)
            come_back()
            node.takes_clients = True
        for doubter in doubters:
            doubter.join()
    settle(network)
    finish(network)


def doubt_from(network, node, ids, began):
    """The deadline is what the holder's cap needs to send each of them to every taker, since no time is promised."""
    sleep(began - now())
    while not holds(node, ids) and check("a backlog crosses a cap", now() < began + 90, node):
        for id in random.sample(ids, 20):
            with contextlib.suppress(*NO_ANSWER):
                code = node.code_of("/v1/transactions/" + id)
                check("nothing is denied 30 s after a heal", code != "not_found", (node, id, now()))
            sleep(0.05)


def absentee():
    """Among late stamps, the only holder of a backlog is linked for a while, and goes away. Its peers crash before it is back."""
    network = Network(4, rate=60, size=200, flags=lambda node: ["--max-upload=100kB"] * (node.number == 0))
    history, (holder, *takers) = network.history, network.nodes
    holder.takes_clients = False
    network.clients += [spawn(latecomer, network, 100, 200)]
    sleep(DELIVERY_S + 2)
    with network.fault("the holder comes and goes", *network.nodes, settles_s=2 * HEAL_S):
        network.wires.cut_off([holder])
        sleep(12)
        own = pay_all(network, holder, scattered(30, 100, 60_000))
        network.wires.cut_off([])
        takers[0].takes_clients = False
        network.restart(takers[0], "empty folder", must_catch_up=False)
        sleep(8)
        holder.kill()
        lacking = [sum(not node.serves(history.sent[id]) for id in own) for node in takers]
        check("the holder really left too soon", all(lacking), lacking)
        doubters = [spawn(doubt_until, history, node, own, now() + 70) for node in takers]
        for node in random.sample(takers, 2):
            sleep(15)
            network.restart(node, "power", must_catch_up=False)
        for doubter in doubters:
            doubter.join()
        holder.start()
        check("a backlog crosses a cap", until(lambda: all(holds(node, own) for node in takers), 2 * HEAL_S))
    settle(network)
    finish(network)


def doubt_until(history, node, ids, deadline):
    while now() < deadline:
        sleep(0.05)
        with contextlib.suppress(*NO_ANSWER):
            id = random.choice(ids)
            count = node.json(f"/v1/digest?from_ms={stamp(id)}&to_ms={stamp(id) + 1}").get("count")
            code = node.code_of("/v1/transactions/" + id)
            log("doubted", node.number, id, code, count)
            check("what a peer that has gone showed is not denied", code != "not_found", (node, id, now()))
            check("nor does a digest leave it out", count is None or code == 200, (node, id, now()))


def upgrade():
    """A loaded network of the last release is upgraded node by node, through crashes and a partition. One goes back.

    All along, each node is asked for what it has listed itself, and for what any node accepted long enough ago.
    """
    if not (old := os.environ.get("TIDEWIRE_0_2_1")):
        return log("summary", "skipped, since TIDEWIRE_0_2_1 is not set")
    network = Network(6, rate=300, flags=lambda node: setattr(node, "program", old) or [])
    a, f = random.sample(network.nodes[:-1], 2)
    b, c, d, e = random.sample([node for node in network.nodes if node not in (a, f)], 4)
    network.clients += [spawn(latecomer, network, 100), spawn(spend_the_last, network, e)]
    network.clients += [spawn(patient_sceptic, network, node, HEAL_S + 15) for node in network.nodes]
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.events)]
    watch(network)
    sleep(DELIVERY_S + 2)

    def install(node, program, how):
        node.program = program
        network.restart(node, how, must_catch_up=False)
        sleep(3)

    with network.fault("upgrade", *network.nodes, settles_s=HEAL_S):
        install(a, Trial.binary, "SIGTERM")
        install(b, Trial.binary, "power")
        hand_over_across(network, f, a)
        hand_over_across(network, a, f)
        network.wires.cut_off([a, c])
        sleep(5)
        install(c, Trial.binary, "kill")
        sleep(5)
        network.wires.cut_off([])
        sleep(DELIVERY_S)
        go_back(network, b, a, old)
        install(f, Trial.binary, "empty folder")
        for node in f, b:
            check("among both releases, a wiped node gives a digest", until(lambda: node.code_of("/v1/digest") == 200, SETTLE_S), node)
        for node, how in (d, "SIGTERM"), (e, "kill"), (b, "power"):
            install(node, Trial.binary, how)
    settle(network)
    finish(network, rovers)
    for node in network.nodes:
        discord = [line for line in node.said().splitlines() if "broke the protocol" in line or "too old to link" in line]
        check("neither release turns the other away", not discord, (node, discord[:1]))


def go_back(network: Network, node: Member, heir: Member, old: str) -> None:
    """As the changelog says: its pool is imported into an upgraded node, and it starts with an empty folder."""
    node.takes_clients = False
    node.stop()
    sleep(0.3)
    check("a pool can be imported during an upgrade", is_imported(node, heir, HEAL_S), (node, heir))
    network.alter_folder(node, "afresh")
    shutil.rmtree(node.folder)
    node.program = old
    node.start().takes_clients = True


def hand_over_across(network: Network, leaver: Member, heir: Member) -> None:
    """A node stops with payments that only it holds, and can reach just one peer, which is of the other release."""
    network.wires.cut_off([leaver])
    only = network.stock(leaver, 500)
    network.wires.cut_off([leaver, heir])
    said = len(leaver.said())
    leaver.stop()
    check("a stop hands over to the other release", until(lambda: holds(heir, only), 3), (leaver, heir))
    check("no stop says on this release's word that a pool may be removed", "may be removed" not in leaver.said()[said:], leaver)
    leaver.start()
    network.wires.cut_off([])
    sleep(DELIVERY_S)
