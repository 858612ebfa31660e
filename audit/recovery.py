"""Stories of nodes that cannot trust what they have: an empty folder, a failing disk, a wrong clock. And of the last stop."""

import contextlib
import http.client
import math
import os
import random

from history import DELIVERY_S, HEAL_S
from network import Network
from node import command, is_near_a_wrong_clock, parse_lines
from record import check, log, now, sleep, spawn, together, until
from transactions import id_of, make, stamp

HOUR_S = 3600
RECOVERY_S = 3


def wiped():
    """Three nodes of four are wiped at once. They agree with each other at once, and the fourth sends slowly, or cannot read."""
    network = Network(4, rate=240, clock_error_s=5)
    full, *others = network.nodes
    old = network.stock(full, 30_000)
    sleep(DELIVERY_S + 1)
    for is_unreadable in False, False, True:
        with network.fault("slow links", *network.nodes):
            for node in network.nodes:
                node.takes_clients = False
            sleep(3)
            network.wires.slow(full)
            outage = [(stop_reading, full, 10)] * is_unreadable
            together(*outage, *[(refill, network, node, old) for node in others])
            network.wires.slow(full, False)
            full.takes_clients = True
        sleep(3)
    sleep(HEAL_S + 5)
    network.finish()
    network.stop()


def stop_reading(node, seconds):
    node.afflict(reads_fail=True)
    sleep(seconds)
    node.afflict()


def refill(network, node, old):
    """Wipes a node, and asks it for what it has lost until it is ready."""
    history, end_ms = network.history, max(map(stamp, old)) + 1
    whole = {id for id in list(history.accepted) if stamp(id) < end_ms}
    network.restart(node, "empty folder", must_catch_up=False)
    readiness, doubts = spawn(network.await_readiness, node), 0
    while readiness.is_alive():
        code = node.code_of("/v1/transactions/" + random.choice(old))
        check("a wiped node denies nothing while it catches up", code in (200, "not_ready"), (node, code))
        doubts += code == "not_ready"
        answer = node.json(f"/v1/digest?to_ms={end_ms}")
        is_true = answer.get("code") == "not_ready" or answer["count"] >= len(whole)
        check("no part of a digest passes for the whole", is_true, (node, answer, len(whole)))
        status, lines = node.request("/v1/admissions?follow=false&sample=64")
        listed = {line["id"] for line in parse_lines(lines.splitlines())} if status == 200 else None
        is_true = status == 503 or listed.issuperset(id for id in old if int(id[-2:], 16) % 64 == 0)
        check("no part of a listing passes for the whole", is_true, node)
        check("a part is given to those who ask for it", node.code_of("/v1/digest?partial=true") == 200, node)
        answer = node.submit(history.sent[random.choice(old)])
        check("a wiped node tells no repeat to pay again", answer["code"] in ("accepted", "busy"), (node, answer))
        sleep(0.1)
    check("the catch-up could be watched", doubts > 5, (node, doubts))
    codes = node.code_of("/v1/transactions/" + id_of(make())), node.submit(make(created_ms=end_ms))["code"]
    check("a node that has caught up says what is absent", codes == ("not_found", "clock"), (node, codes))


def retired():
    """Each node in turn is stopped under load and loses its pool. No OK is excused."""
    network = Network(4, rate=1200)
    history, (a, b, c, _) = network.history, network.nodes
    sleep(12)
    for node in network.nodes:
        network.restart(node, "afresh")
        sleep(2)

    def is_elsewhere(node, ids):
        return set(ids) <= {id for other in network.nodes if other is not node for id in other.ids()}

    # The links come back while it is stopping.
    with network.fault("cut off and stopped", a):
        network.wires.isolate(a)
        sleep(1)
        stopping = spawn(a.stop)
        sleep(1.5)
        network.wires.isolate(a, False)
        stopping.join()
        check("a clean stop hands on what only the node holds", until(lambda: is_elsewhere(a, list(a.confirmed)), 3), a)
        a.start()

    # They do not.
    with network.fault("cut off and stopped", b):
        network.wires.isolate(b)
        sleep(1)
        said = len(b.said())
        b.stop()
        check("a stop that strands transactions says so", "has reached no peer" in b.said()[said:], b.said()[said:])
        b.start()
        network.wires.isolate(b, False)
    # The runbook: start it again, and stop it once it is ready. Then it may be emptied.
    network.await_readiness(b)
    network.restart(b, "afresh")

    with network.fault("cut off and killed", c):
        network.wires.isolate(c)
        sleep(2)
        network.restart(c, "kill")
    network.restart(c, "afresh")
    sleep(5)
    network.finish()
    check("no OK went with a folder", len(history.owed()) == len(history.accepted))
    network.stop()


def disks():
    """Reads fail, in calm and at a heal. Sealed segments are removed or emptied, under a stopped and a running node."""
    network = Network(4, rate=360)
    history, (a, b, c, d) = network.history, network.nodes
    old = network.stock(a, 10_000)
    sleep(DELIVERY_S + 2)
    together(*[(network.restart, node, "SIGTERM") for node in (a, b)])  # Which seals their segments.
    together(*[(network.restart, node, "SIGTERM") for node in (c, d)])
    seconds = fail_reads(network, a, old, 5)
    check("a node that can read again gives a digest in 3 s", seconds <= RECOVERY_S, seconds)
    times = [fail_reads_at_a_heal(network, b, old) for _ in range(3)]
    check("so does one that was also cut off", max(times) <= RECOVERY_S, times)
    # That is a known issue, T11. These keep it from growing unseen.
    check("one that was also cut off always does in 10 s", max(times) <= DELIVERY_S, times)
    check("and nothing keeps it from doing so in 3 s", min(times) <= RECOVERY_S, times)
    log("summary", "digests after " + ", ".join(f"{it:.1f}" for it in [seconds, *times]) + " s")
    for node in a, b:
        network.restart(node, "power")

    for node, spoil, is_running in [(c, os.remove, False), (d, empty, False), (a, empty, True), (b, os.remove, True)]:
        with network.fault("lost segment", node):
            said, node.is_damaged, node.takes_clients = len(node.said()), True, False
            segment = max(node.folder.glob("pool/*-*.segment"), key=lambda path: path.stat().st_size)  # One that is sealed.
            sleep(0.5)
            if not is_running:
                node.stop()
            spoil(segment)
            if not is_running:
                check("verify finds a lost segment", command("verify", "--data-dir", node.folder)[0] == 3, node)
                node.start()
                while (code := node.code_of("/v1/transactions/" + random.choice(old))) == "not_ready":
                    sleep(0.02)
                check("a node that starts without a segment denies nothing", code == 200, (node, code))
            check("a lost segment is reported", until(lambda: "ERROR" in node.said()[said:], 7), node.said()[said:])
        check("a lost segment is fetched again", until(lambda: holds(node, old), HEAL_S), node)
        until(node.is_ready, HEAL_S)
        node.takes_clients = True
    wipe_and_fill_disk(network, d, old)
    sleep(5)
    network.finish()
    network.stop()
    for node in network.nodes:
        status, output, errors = command("verify", "--data-dir", node.folder)
        check("a mended pool is sound", status == 0, (node, output, errors))


def wipe_and_fill_disk(network, node, old):
    """It can store none of what it lacks, for longer than it believes any peer."""
    with network.fault("wiped, and a full disk", node):
        node.takes_clients = False
        sleep(0.5)
        node.stop()
        network.wires.isolate(node)
        network.alter_folder(node, "afresh")
        node.start().afflict(disk_is_full=True)
        network.wires.isolate(node, False)
        for _ in range(400):
            code = node.code_of("/v1/transactions/" + random.choice(old))
            check("a wiped node that cannot write denies nothing", code in (200, "not_ready", "busy"), (node, code))
            sleep(0.1)
        node.afflict()
    node.is_damaged = False
    network.await_readiness(node)
    node.takes_clients = True


def empty(path):
    os.truncate(path, 0)


def holds(node, ids):
    """A listing that is broken off, as while the node's clock is in dispute, counts like one that is refused."""
    try:
        status, lines = node.request("/v1/admissions?follow=false&partial=true")
    except http.client.IncompleteRead:
        check("only a wrong clock breaks off a listing", is_near_a_wrong_clock(now()), node)
        return False
    return status == 200 and {line["id"] for line in parse_lines(lines.splitlines())}.issuperset(ids)


def fail_reads_at_a_heal(network, node, old):
    def heal():
        sleep(0.5)
        network.wires.cut_off([])

    with network.fault("partition", node):
        network.wires.cut_off([node])
        sleep(4)
        spawn(heal)
        return fail_reads(network, node, old, 3)


def fail_reads(network, node, old, seconds):
    """Gives how long it then takes the node to give a digest."""
    history, path = network.history, f"/v1/digest?to_ms={max(map(stamp, old)) + 1}"
    whole = network.nodes[-1].json(path + "&partial=true")  # Without that, it would wait for the node that is cut off.
    with network.fault("failing reads", node):
        node.unreadable_until, deadline, refusals = math.inf, now() + seconds, 0
        node.afflict(reads_fail=True)
        while now() < deadline:
            codes = node.code_of("/v1/transactions/" + random.choice(old)), node.submit(history.sent[old[0]])["code"]
            answer = node.json(path)
            is_true = {*codes} <= {200, "accepted", "busy"} and (answer == whole or answer.get("code") in ("busy", "not_ready"))
            check("a node that cannot read gives no wrong answer", is_true, (node, codes, answer))
            refusals += "busy" in codes
            # Stamps of a few seconds ago have every node look into its sealed segments.
            network.nodes[-1].submit(history.send(make(created_ms=stamp(random.choice(old)))))
            sleep(0.05)
        node.afflict()
        node.unreadable_until = now() + 3
    check("the reads really failed", refusals > 0, node)
    mended_at = now()
    working = spawn(expect_work, network, node, old)
    while True:
        waited_s, answer = now() - mended_at, node.json(path)
        refusals = ["not_ready"] + ["busy"] * (waited_s < RECOVERY_S)
        is_true = answer.get("code") in refusals or answer.get("count", 0) >= whole["count"]
        check("a node that can read again gives no wrong answer", is_true, (node, answer))
        if "count" in answer or waited_s > DELIVERY_S:
            working.join()
            return waited_s
        sleep(0.02)


def expect_work(network, node, old):
    sleep(RECOVERY_S)
    answers = node.submit(network.history.send(make()))["code"], holds(node, old)
    check("a node works once it can read again", answers == ("accepted", True), answers)


def clocks():
    """Nodes start hours ahead or behind, linked or cut off, with their folder or none. Then the clock is put right."""
    network = Network(5, rate=300)
    network.history.right_clocks_prevail = True
    a, b, c, _, dialler = network.nodes
    sleep(DELIVERY_S + 2)
    with wrong_clock(network, a, 3 * HOUR_S) as owed:
        deadline = now() + 15
        while (code := a.code_of("/v1/transactions/" + owed[0])) == "not_ready" and now() < deadline:
            sleep(0.05)
        check("a node that starts ahead denies nothing, and serves once peers refute it", code == 200, code)
        check("a node whose clock is refuted hides nothing", until(lambda: holds(a, owed), 3), a)
        refuses(network, a, 3 * HOUR_S, owed)
    with wrong_clock(network, b, -3 * HOUR_S, is_cut_off=True) as owed:
        check("a node whose clock is refuted hides nothing", holds(b, owed), b)
        refuses(network, b, -3 * HOUR_S, owed)
    for node, ahead_s in (dialler, -2 * HOUR_S - 90), (b, -3 * HOUR_S):
        with wrong_clock(network, node, ahead_s, is_wiped=True):
            until(lambda: node.json("/v1/status")["peers"]["outbound"] >= 3, 10)
            sleep(2)
            refuses(network, node, ahead_s, [])
    for node, ahead_s, seconds in (a, 3 * HOUR_S, 5), (c, -3 * HOUR_S, DELIVERY_S + 5):
        with wrong_clock(network, node, ahead_s, is_restarted=False) as owed:
            sleep(seconds)
            check("a node whose clock is refuted hides nothing", holds(node, owed), node)
            refuses(network, node, ahead_s, owed)
    sleep(5)
    network.finish()
    network.stop()


@contextlib.contextmanager
def wrong_clock(network, node, ahead_s, is_cut_off=False, is_wiped=False, is_restarted=True):
    """Gives the IDs that the node owes."""
    with network.fault("wrong clock", node):
        node.takes_clients, earlier = False, list(node.confirmed)
        sleep(2)
        if is_restarted:
            node.kill()
        network.wires.isolate(node, is_cut_off)
        owed = network.alter_folder(node, "afresh") if is_wiped else list(node.confirmed)
        node.afflict(clock_ahead_s=ahead_s)
        node.clock_lead_s = max(node.clock_lead_s, ahead_s)
        if is_restarted:
            node.start()
        yield owed
        node.afflict()
        network.wires.isolate(node, False)
    readiness = spawn(network.await_readiness, node)
    while readiness.is_alive():
        code = node.code_of("/v1/transactions/" + random.choice(earlier))
        check("a node whose clock is put right denies nothing", code in (200, "not_ready"), (node, ahead_s, code))
        sleep(0.01)
    check("a clock can be put right with no loss", holds(node, owed), node)
    node.takes_clients = True


def refuses(network, node, ahead_s, owed):
    answer = node.submit(network.history.send(make(created_ms=int((now() + ahead_s) * 1000))))
    outcome = answer["code"], node.status_of("/readyz")
    check("a node whose clock is refuted is busy and not ready", outcome == ("busy", 503), (node, ahead_s, answer))
    for id in owed[:1]:
        answer = node.submit(network.history.sent[id])
        check("a wrong clock tells no repeat to pay again", answer["code"] in ("accepted", "busy"), (node, ahead_s, answer))
