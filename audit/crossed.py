"""Stories in which the operator's remedies meet further trouble, while a sceptic at each node looks for a false denial."""

import bisect
import contextlib
import itertools
import math
import random
import signal
import subprocess
from pathlib import Path

from compound import spend_the_last
from history import DELIVERY_S, HEAL_S
from network import Member, Network
from node import NO_ANSWER, launch, parse_lines
from payees import Rover
from record import check, log, now, sleep, spawn, together, until
from recovery import holds
from transactions import make, stamp
from twofold import AILMENTS

# A node may deny what it lacks of the last 3 s, and tolerates a clock that is up to 10 s ahead.
LAST_MOMENTS_S = 3 + 10


def sceptic(network, node, witness):
    """Asks for what the witness held 10 s ago, or before the node started, by its ID and in a digest."""
    history, stream = network.history, network.history.streams[witness]
    while network.is_loaded:
        sleep(0.05)
        held_by = max(now() - DELIVERY_S, node.started_at - 1)
        held = stream[: bisect.bisect(stream, held_by, key=lambda entry: entry[0])]
        some = held and [held[-1], *random.choices(held, k=5)]
        if ids := history.unexpired((id for _, _, id, _ in some), LAST_MOMENTS_S):
            with contextlib.suppress(*NO_ANSWER):
                ask_for(history, node, random.choice(ids))


def ask_for(history, node, id):
    process, was_ready = node.process, node.status_of("/readyz") == 200
    code = node.code_of("/v1/transactions/" + id)
    count = node.json(f"/v1/digest?from_ms={stamp(id)}&to_ms={stamp(id) + 1}").get("count")
    is_lacking = was_ready and code == "not_ready" and node.status_of("/readyz") == 200 and process is node.process
    log("doubted", node.number, id, was_ready, code, count)
    if history.unexpired([id], LAST_MOMENTS_S - 1) and id not in node.spoiled:
        example = node, id, now(), code, count
        check("nothing is denied that has had time to arrive", code != "not_found" and count != 0, example)
        check("a ready node lacks nothing that has had time to arrive", not is_lacking or node.is_damaged, example)


def watch(network, witness=None):
    """With no witness, each node is asked for what it has listed itself."""
    network.clients += [spawn(sceptic, network, node, witness or node) for node in network.nodes]


def is_imported(leaver: Member, heir: Member, patience_s: float = 4, file: Path | None = None) -> bool:
    """Whether `tidewire import` says in that time that a stopped node's pool, or this file, may be removed. Otherwise it is killed."""
    process = launch("import", file or leaver.folder, "--api", heir.api, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    until(lambda: process.poll() is not None, patience_s)
    process.kill()
    log("import", leaver.number, heir.number, process.communicate()[1].decode(), process.returncode)
    return process.returncode == 0


def retire(network, node):
    """The runbook's fresh start, as far as the removal of the pool. Gives whether the import allowed that."""
    node.stop()
    sleep(0.3)
    heirs = [it for it in network.nodes if it.takes_clients and it.is_ready()]
    is_cleared = bool(heirs) and is_imported(node, heirs[0])
    if is_cleared:
        network.alter_folder(node, "afresh")
    return is_cleared


def await_all(network):
    check("a linked node becomes ready", until(lambda: all(node.is_ready() for node in network.nodes), HEAL_S))


def finish(network, rovers=()):
    """These stories give many a cause for `busy`, so that is not counted."""
    network.finish(busy_share_max=1)
    for rover in rovers:
        rover.finish()
    network.stop()


def crammed():
    """Two pools of five are full for good. Those nodes and their neighbours are restarted and wiped, alone and together."""
    limit = "--max-pool-size=16MiB"
    network = Network(5, rate=300, flags=lambda node: [limit] * (node.number in (3, 4)))
    witness, b, c, *small = network.nodes
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.lines)]
    watch(network, witness)
    sleep(DELIVERY_S + 2)
    with network.fault("full pools", *network.nodes):
        network.size = 4000
        network.copy_folder(small[0])
        check("the pools really filled", until(lambda: all(node.size() > 14 << 20 for node in small), HEAL_S))
        sleep(DELIVERY_S)
        network.size = 400
        blows = [(small[0], "power"), (small[1], "kill"), (small[0], "old folder"), (small[1], "retire"), (small[1], "empty folder")]
        beside = [(b, "empty folder"), (c, "power"), (b, "retire"), (c, "empty folder"), (b, "SIGTERM")]
        for pair in zip(random.sample(blows, 5), random.sample(beside, 5)):
            together(*[(strike_beside_full_pools, network, *blow) for blow in pair])
            check("a node with room is ready beside full ones", until(pair[1][0].is_ready, HEAL_S + 5), pair)
            sleep(4)
            for node in small:
                check("the pool stays within its size", node.size() <= 16 << 20, (node, node.size()))
        for node in small:
            node.flags.remove(limit)
            network.restart(node, "SIGTERM", must_catch_up=False)
        await_all(network)
    sleep(DELIVERY_S)
    finish(network, rovers)


def strike_beside_full_pools(network, node, how):
    sleep(random.uniform(0, 2))
    if how != "retire":
        return network.restart(node, how, must_catch_up=False)
    with network.fault("retired", node):
        node.takes_clients = False
        retire(network, node)
        node.start().takes_clients = True


def restored():
    """The only copy of a segment goes, and is put back and imported. Meanwhile or then the node is killed, loses power, or is retired."""
    network = Network(4, rate=120)
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.lines)]
    sleep(DELIVERY_S + 2)
    plan = random.sample(["retire", "power", "kill", None] * 2, 8)
    while plan:
        together(*[(lose_and_restore, network, node, plan.pop()) for node in random.sample(network.nodes[1:], 2)])
    finish(network, rovers)


def take_away(network, node, has_children=False):
    """Restarts a node without the file that has the only copies of some payments. Gives those, and the name that it had."""
    node.takes_clients, node.unreadable_until = False, math.inf
    sleep(2)
    network.wires.isolate(node)
    node.kill()
    earlier, confirmed = max(node.folder.glob("pool/*.segment")).name[:12], dict(node.confirmed)
    only = network.stock(node.start(), 1000)
    node.kill()
    later = (it for it in node.folder.glob("pool/*.segment") if it.name[:12] > earlier)
    number = max(later, key=lambda path: path.stat().st_size).name[:12]
    children = [network.history.send(make([id])) for id in only[::10] * has_children]
    node.start()
    for answer in node.submit_batch(children) if children else []:
        if check("a node that is cut off accepts", answer["code"] == "accepted", answer):
            network.history.accepted[answer["id"]] = now(), {node}
    node.kill()
    segment, *second_names = node.folder.glob(f"pool/{number}*.segment")  # It gets another name once it is sealed.
    for path in second_names:
        path.unlink()
    segment.rename(node.folder.with_suffix(".away"))
    node.is_damaged, node.confirmed = True, confirmed
    node.start()
    network.wires.isolate(node, False)
    return only, segment


def put_back(node, segment):
    node.folder.with_suffix(".away").rename(segment)  # The node must leave it alone.


def import_again(node, segment):
    """What an operator does after an import that has not ended with 0, unless the pool has been imported as a whole and removed."""
    if segment.exists():
        check("an import restores a file", until(lambda: is_imported(node, node, HEAL_S, segment), HEAL_S), node)
        segment.unlink()


def lose_and_restore(network, node, blow):
    with network.fault("a file goes and comes back", node, unsettled=network.nodes):
        only, segment = take_away(network, node)
        sleep(random.uniform(5, 8))
        put_back(node, segment)
        wait_s = random.choice([0, random.uniform(0, 6)])
        log("put back", node.number, blow, wait_s)
        if blow == "retire":
            sleep(wait_s)
        elif is_imported(node, node, wait_s / 20, segment):
            segment.unlink()
        if blow == "retire":
            retire(network, node)
        elif blow:
            node.kill()
        if blow == "power":
            node.lose_power()
        if blow:
            node.start()
        import_again(node, segment)
    check("a file that is put back is not lost", until(lambda: holds(network.nodes[0], only), HEAL_S), (node, blow, wait_s))
    network.await_readiness(node)
    node.takes_clients, node.unreadable_until = True, now() + 3


def scarred():
    """A side of a partition loses to damage the parents of endless chains. The heal mends that, through a loss of power."""
    network = Network(5, rate=200)
    history, (a, b, c, d, e) = network.history, network.nodes
    rovers = [Rover(network, manner) for manner in (Rover.pages, Rover.events, Rover.lines)]
    network.clients += [spawn(spend_the_last, network, a)]
    watch(network)
    sleep(DELIVERY_S + 5)
    for side, struck in ([a, b], [a, b]), ([c, d, e], [c, e]):
        before = [id for id, (at, _) in list(history.accepted.items()) if now() - at > 3]
        victims = set(random.sample(before[-600:], 12) + random.sample(before, 12))
        with network.fault("partition and damage", *network.nodes, settles_s=HEAL_S):
            network.wires.cut_off(side)
            sleep(4)
            together(*[(damage, network, node, victims, is_running) for node, is_running in zip(struck, (True, False))])
            sleep(DELIVERY_S + 2)
            network.wires.cut_off([])
            sleep(random.uniform(0.5, 4))
            node = random.choice(struck)
            node.kill()
            node.lose_power()
            sleep(0.5)
            node.start()
        is_mended = until(lambda: all(node.serves(history.sent[id]) for node in struck for id in victims), HEAL_S)
        check("a heal mends damage", is_mended, struck)
        await_all(network)
        for node in struck:
            node.spoiled = set()
        sleep(DELIVERY_S)
    finish(network, rovers)


def damage(network, node, victims, is_running):
    node.is_damaged, node.spoiled = True, victims
    node.confirmed = {id: at for id, at in list(node.confirmed.items()) if id not in victims}
    if not is_running:
        node.kill()
    node.spoil(*(network.history.sent[id] for id in victims))
    if not is_running:
        node.start()
    for id in victims:
        status, body = node.request("/v1/transactions/" + id)
        check("bodies match their IDs", status != 200 or body == network.history.sent[id], (node, id))


def bequest():
    """A node is retired under load while it, or its peers, are in trouble. As soon as its pool is imported, all the others lose power."""
    network = Network(3, rate=450)
    rovers = [Rover(network, manner) for manner in (Rover.events, Rover.lines)]
    sleep(DELIVERY_S + 2)
    plan = [(ailment, where) for ailment in AILMENTS if ailment != "cut off" for where in ("leaver", "heir", "heirs")]
    cleared = 0
    for ailment, where in random.sample(plan, len(plan)):
        leaver, *heirs = random.sample(network.nodes, 3)
        ailing = {"leaver": [leaver], "heir": heirs[:1], "heirs": heirs}[where]
        with network.fault(f"retired, with {ailment} at {where}", *network.nodes):
            imported = bequeath(network, leaver, heirs, ailing, AILMENTS[ailment])
        await_all(network)
        if imported is not None:
            cleared += 1
            lost = set(imported).difference(*(node.ids() for node in heirs))
            check("an import outlasts a loss of power at every peer", not lost, (leaver, ailing, ailment, len(lost)))
        for node in network.nodes:
            node.takes_clients, node.unreadable_until = True, now() + 3
        sleep(1)
    log("summary", f"{cleared} imports ended with 0")
    check("some import ended with 0", cleared > 0)
    sleep(5)
    finish(network, rovers)


def bequeath(network, leaver, heirs, ailing, dials):
    """The leaver is cut off for a moment first, so that it has something to hand on. Gives its OKs, if its pool is removed."""
    network.wires.isolate(leaver)
    sleep(1)
    for node in ailing:
        node.takes_clients, node.unreadable_until = False, math.inf
        node.clock_lead_s = max(node.clock_lead_s, dials.get("clock_ahead_s", 0))
    # Among three, a wrong clock puts the others' time in dispute too. They may then refuse, but not deny.
    for node in network.nodes if "clock_ahead_s" in dials else []:
        node.unreadable_until = math.inf
    sleep(0.5)
    for node in ailing:
        node.afflict(**dials)
    network.wires.isolate(leaver, False)
    sleep(random.uniform(0, 1))
    confirmed = leaver.confirmed
    leaver.stop()
    is_cleared = is_imported(leaver, heirs[0])
    together(*[(node.kill,) for node in heirs])
    for node in network.nodes:
        node.takes_clients = False
        network.wires.isolate(node)
    sleep(0.3)
    for node in network.nodes:
        node.afflict()
        network.alter_folder(node, "afresh" if node is leaver and is_cleared else "power")
        node.start()
    for node in network.nodes:
        network.wires.isolate(node, False)
    return list(confirmed) if is_cleared else None


def twilight():
    """While payments expire, clocks are wrong by about a lifetime, through a restart or a wipe, and are then put right."""
    network = Network(6, rate=180, ttl_s=35, clock_error_s=5)
    witness, victims = network.nodes[0], network.nodes[4:]
    watch(network, witness)
    sleep(HEAL_S)
    plan = list(itertools.product((20, 50, -20, -50), ("power", "SIGTERM", "retire", "pause")))
    plan = random.sample(plan, 8)
    while plan:
        together(*[(mistime, network, node, *plan.pop()) for node in victims])
    sleep(DELIVERY_S)
    network.finish()
    network.stop()


def mistime(network, node, ahead_s, blow):
    history, story = network.history, (node, ahead_s, blow)
    with network.fault(f"clock {ahead_s:+} s, {blow}", node):
        node.takes_clients, node.clock_lead_s = False, max(node.clock_lead_s, ahead_s)
        sleep(2)
        node.afflict(clock_ahead_s=ahead_s)
        sleep(random.uniform(1, 4))
        if blow == "pause":
            node.process.send_signal(signal.SIGSTOP)
            sleep(3)
            node.process.send_signal(signal.SIGCONT)
        else:
            {"power": node.kill, "SIGTERM": node.stop, "retire": lambda: retire(network, node)}[blow]()
            if blow == "power":
                node.lose_power()
            sleep(2)
            node.start()
        sleep(8)
        asked_at, lines = now(), node.request("/v1/admissions?follow=false&partial=true")[1].splitlines()
        listed = [line["id"] for line in parse_lines(lines)]
        hidden = set(history.unexpired(list(node.confirmed), 1)).difference(listed)
        check("a node whose clock is refuted hides nothing", not hidden, (story, len(hidden)))
        revived = [id for id in listed if history.expiry(id) + 6 < asked_at]
        log("revived", node.number, ahead_s, blow, len(revived))
        check("a clock that is set back revives nothing", not revived, (story, len(revived)))
        node.afflict()
    network.await_readiness(node)
    sleep(5)  # What a step of its clock expires may take that long to go.
    node.takes_clients = True
    sleep(2)


def squeezed():
    """Two pools stay full while payments expire. Those nodes get a wrong clock or a bad disk, and are struck in that state."""
    limit = "--max-pool-size=16MiB"
    network = Network(5, rate=200, ttl_s=45, clock_error_s=5, flags=lambda node: [limit] * (node.number in (2, 4)))
    witness, small = network.nodes[0], network.nodes[2::2]
    watch(network, witness)
    sleep(DELIVERY_S + 2)
    with network.fault("full pools", *network.nodes):
        network.size = 6000
        check("the pools really filled", until(lambda: all(node.size() > 14 << 20 for node in small), HEAL_S))
        plan = random.sample(list(itertools.product(AILMENTS, ("kill", "power", "SIGTERM"))), 12)
        while plan:
            together(*[(strike_while_full, network, node, *plan.pop()) for node in small])
        network.size = 200
        check("expiry makes room", until(lambda: all(node.is_ready() for node in network.nodes), 2 * HEAL_S))
    sleep(DELIVERY_S)
    finish(network)


def strike_while_full(network, node, ailment, blow):
    dials, story = AILMENTS[ailment], (node, ailment, blow)
    log("struck", node.number, ailment, blow)
    node.takes_clients, node.unreadable_until = False, math.inf
    sleep(1)
    node.clock_lead_s = max(node.clock_lead_s, dials.get("clock_ahead_s", 0))
    node.afflict(**dials)
    network.wires.isolate(node, ailment == "cut off")
    sleep(random.uniform(0, 3))
    node.stop() if blow == "SIGTERM" else node.kill()
    network.alter_folder(node, blow)
    node.afflict(**dials | {"reads_fail": False})
    node.start()
    sleep(4)
    node.afflict()
    network.wires.isolate(node, False)
    is_kept = until(lambda: holds(node, network.history.unexpired(list(node.confirmed), 1)), 5)
    check("a full node in two more troubles loses nothing", is_kept, story)
    check("the pool stays within its size", node.size() <= 16 << 20, (story, node.size()))
    sleep(5)  # What a step of its clock expires may take that long to go.
    node.takes_clients, node.unreadable_until = True, now() + 3
    sleep(1)


def salvaged():
    """A file with the only copies of parents is imported into a node that has a bad disk or a wrong clock, and then loses power."""
    network = Network(5, rate=120)
    rovers = [Rover(network, manner) for manner in (Rover.events, Rover.lines)]
    sleep(DELIVERY_S + 2)
    plan = random.sample(list(itertools.product(AILMENTS, ("running", "stopped"))), 8)
    while plan:
        together(*[(restore_parents, network, node, *plan.pop()) for node in network.nodes[3:]])
    finish(network, rovers)


def restore_parents(network, node, ailment, state):
    dials = AILMENTS[ailment]
    with network.fault(f"parents come back, {ailment}, {state}", node, unsettled=network.nodes):
        parents, segment = take_away(network, node, has_children=True)
        node.clock_lead_s = max(node.clock_lead_s, dials.get("clock_ahead_s", 0))
        sleep(3)
        network.wires.isolate(node, ailment == "cut off")
        if state == "stopped":
            node.kill()
        node.afflict(**dials | ({"reads_fail": False} if state == "stopped" else {}))
        put_back(node, segment)
        if state == "stopped":
            node.start()
        is_done = is_imported(node, node, random.uniform(1, 7), segment)
        is_done and segment.unlink()
        node.kill()
        node.lose_power()
        node.afflict()
        node.start()
        network.wires.isolate(node, False)
        is_done or import_again(node, segment)
    check("a file that is put back is not lost", until(lambda: holds(network.nodes[0], parents), HEAL_S), (node, ailment, state))
    network.await_readiness(node)
    node.takes_clients, node.unreadable_until = True, now() + 3
