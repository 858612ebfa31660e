"""Stories in which troubles meet: chains or a full pool and a heal, several stops, failing reads and a cut, few netgroups."""

import contextlib
import math
import random

from clients import kind_of
from history import DELIVERY_S, HEAL_S
from network import Network
from node import NO_ANSWER
from record import check, log, now, sleep, spawn, together, until
from recovery import holds
from transactions import id_of, make, stamp


def chains():
    """Wallets always spend their last payment: through a heal, and past a `ttl`, after which nodes are wiped."""
    network = Network(4, rate=120, ttl_s=50, clock_error_s=15)
    a, b, _, dialler = network.nodes
    network.clients += [spawn(spend_the_last, network, node) for node in network.nodes]
    sleep(DELIVERY_S + 2)
    network.partition([a, b], 25)
    sleep(HEAL_S + 2)
    for node, behind_s in (dialler, 12), (b, 0):
        with network.fault("wiped among chains", node):
            node.takes_clients = False
            sleep(2)
            node.stop()
            sleep(0.3)
            network.alter_folder(node, "afresh")
            node.afflict(clock_ahead_s=-behind_s)
            latest = list(a.confirmed)[-20:]
            node.start()
            check("a wiped node catches up with endless chains", until(lambda: serves_all(network, node, latest), HEAL_S), node)
            network.await_readiness(node)
            node.afflict()
        sleep(5)  # What a step of its clock expires may take that long to go.
        node.takes_clients = True
        sleep(5)
    network.finish()
    network.stop()


def spend_the_last(network, node):
    """Ten wallets, each of which pays ten times a second: 600 kB/s in all. What is not accepted is sent again."""
    history, last, bodies = network.history, [[]] * 10, []
    while network.is_loaded:
        sleep(0.1)
        if not node.takes_clients:
            continue
        is_fresh = bodies and now() - stamp(id_of(bodies[0])) / 1000 < history.clock_error_s / 2
        last = [[id for id in parents if now() - stamp(id) / 1000 < history.ttl_s - 1] for parents in last]
        bodies = bodies if is_fresh else [history.send(make(parents, size=6000)) for parents in last]
        with contextlib.suppress(*NO_ANSWER):
            confirmed, sent_at, answers = node.confirmed, now(), node.submit_batch(bodies)
            kinds = [kind_of(history, node, id_of(body), sent_at, answer) for body, answer in zip(bodies, answers)]
            codes = [kind if kind == "outvoted" else answer["code"] for kind, answer in zip(kinds, answers)]
            history.codes.update(codes)
            for id in (id_of(body) for body, code in zip(bodies, codes) if code == "accepted"):
                history.accepted.setdefault(id, (now(), {node}))
                confirmed.setdefault(id, now())
            if set(codes) == {"accepted"}:
                last, bodies = [[id_of(body)] for body in bodies], []


def serves_all(network, node, ids):
    return all(node.serves(network.history.sent[id]) for id in ids)


def brim():
    """A small node accepts a little during a long cut. The heal fills its pool, and its own payments must still get out."""
    limit = "--max-pool-size=16MiB"
    network = Network(4, rate=360, size=1500, flags=lambda node: [limit] * (node.number == 3))
    *others, small = network.nodes
    small.takes_clients = False
    sleep(DELIVERY_S + 2)
    with network.fault("full pool", small):
        partition, own = spawn(network.partition, [small], 90), []
        for _ in range(29):
            sleep(3)
            own.append(network.history.send(make()))
            check("a node that is cut off accepts", small.submit(own[-1])["code"] == "accepted", small)
        partition.join()
        deadline, ids = now() + HEAL_S, list(map(id_of, own))
        is_full = until(lambda: small.submit(network.history.send(make()))["code"] == "busy", HEAL_S / 2)
        check("the heal really filled the pool", is_full, small)
        is_out = until(lambda: all(serves_all(network, node, ids) for node in others), deadline - now())
        check("a node that a heal has filled hands on its own payments", is_out, small)
        check("a full node evicts nothing", serves_all(network, small, ids), small)
        check("a full node is busy and not ready", small.status_of("/readyz") == 503, small)
        for id in list(others[0].confirmed)[::50]:
            check("a full node denies nothing", small.code_of("/v1/transactions/" + id) in (200, "not_ready"), id)
        small.flags.remove(limit)
        network.restart(small, "SIGTERM", must_catch_up=False)
    network.await_readiness(small)
    network.finish()
    network.stop()


def exodus():
    """Nodes stop together under load, and each loses its pool if its log says that it has handed over. No OK is excused."""
    network = Network(4, rate=480)
    a, b, c, d = network.nodes
    sleep(DELIVERY_S + 2)
    cleared = 0
    for leavers, cut_s in ([a, b], 0), ([a, c], 14), ([b, c, d], 0), ([a, b, c], 14), (network.nodes, 0), ([b, c], 14):
        with network.fault("stopped together", *network.nodes):
            network.wires.cut_off(leavers if cut_s else [])
            sleep(cut_s)
            said = {node: len(node.said()) for node in leavers}
            together(*[(node.stop,) for node in leavers])
            sleep(0.3)
            wiped = [node for node in leavers if "unfinished=0" in node.said()[said[node] :]]
            log("handed over", [node.number for node in wiped])
            cleared += len(wiped)
            owed = [id for node in wiped for id in node.confirmed]
            for node in leavers:
                node.takes_clients = False
                if node in wiped:
                    network.alter_folder(node, "afresh")
            network.wires.cut_off([])
            together(*[(node.start,) for node in leavers])
        check("a linked node becomes ready", until(lambda: all(node.is_ready() for node in network.nodes), HEAL_S))
        check("a handover that has ended loses nothing", until(lambda: all(holds(node, owed) for node in wiped), HEAL_S), (leavers, wiped))
        for node in leavers:
            node.takes_clients = True
        sleep(3)
    check("some stop handed over", cleared > 0)
    network.finish()
    network.stop()


def outage():
    """For a minute, the only holder of some payments can read only what it has just written. Meanwhile its cut heals."""
    network = Network(3, rate=90, clock_error_s=5)
    history, holder = network.history, network.nodes[0]
    sleep(DELIVERY_S + 2)
    with network.fault("cut off, and cannot read", holder):
        network.wires.cut_off([holder])
        old = network.stock(holder, 5000)
        network.restart(holder, "SIGTERM")
        holder.takes_clients, holder.unreadable_until, began, refusals = False, math.inf, now(), 0
        sleep(3)
        holder.afflict(cache_lost_at=now())
        while now() < began + 60:
            network.wires.cut_off([holder] if now() < began + 30 else [])
            id = random.choice(old)
            codes = holder.code_of("/v1/transactions/" + id), holder.submit(history.sent[id])["code"]
            is_true = {*codes} <= {200, "accepted", "busy", "not_ready"}
            check("a node that cannot read gives no wrong answer", is_true, (id, codes, now() - began))
            refusals += codes[0] != 200
            sleep(0.05)
        holder.afflict()
    check("the reads really failed", refusals > 0, holder)
    is_everywhere = until(lambda: all(holds(node, old) for node in network.nodes), HEAL_S)
    check("a long outage of reads costs only time", is_everywhere, holder)
    network.await_readiness(holder)
    network.restart(holder, "power")
    sleep(5)
    network.finish()
    network.stop()


def netgroups():
    """Both sides of a partition have their addresses in the same two /16s, and the seed is gone."""
    network = Network(10, rate=300, seeds=1, address=lambda node: f"11.{node.number // 2 % 2}.0.{node.number + 1}")
    seed, *rest = network.nodes
    sleep(DELIVERY_S + 5)
    with network.fault("gone", seed):
        seed.takes_clients = False
        seed.stop()
        sleep(DELIVERY_S)
        network.partition(rest[::2], 90)
        latest = [list(node.confirmed)[-1] for node in rest]
        has_healed = until(lambda: all(serves_all(network, node, latest) for node in rest), HEAL_S)
        check("a partition heals though its sides share their netgroups", has_healed)
        seed.start()
    network.finish()
    network.stop()
