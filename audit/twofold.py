"""Stories in which a node that is already in trouble is struck again: it has no room, a wrong clock, no peers or failing reads."""

import contextlib
import itertools
import math
import random
import signal

from compound import serves_all, spend_the_last
from history import DELIVERY_S, HEAL_S
from network import Network
from record import check, log, now, sleep, spawn, together, until
from recovery import HOUR_S, holds
from transactions import make

# The dials of each ailment. A node that is cut off needs none.
AILMENTS = {
    "full disk": {"disk_is_full": True},
    "failing reads": {"reads_fail": True},
    "clock ahead": {"clock_ahead_s": 3 * HOUR_S},
    "clock behind": {"clock_ahead_s": -3 * HOUR_S},
    "cut off": {},
}
BLOWS = "kill", "power", "SIGTERM", "pause"


def pairs():
    """Each ailment meets each blow, on three nodes at a time, while wallets spend their last payment on the other two."""
    network = Network(5, rate=150, clock_error_s=10)
    sound, victims = network.nodes[:2], network.nodes[2:]
    network.history.may_be_outvoted = True
    network.clients += [spawn(spend_the_last, network, sound[0])]
    plan = list(itertools.product(AILMENTS, BLOWS))
    random.shuffle(plan)
    sleep(DELIVERY_S + 5)
    while plan:
        together(*[(strike, network, node, sound[0], *plan.pop()) for node in victims if plan])
    network.finish()
    network.stop()


def strike(network, node, witness, ailment, blow):
    """The ailment lasts through the blow, but for failing reads, with which no node can start."""
    pair = f"{ailment}, {blow}"
    # One wrong clock is half of the votes while another victim is down.
    with network.fault(pair, node, unsettled=network.nodes if "clock_ahead_s" in AILMENTS[ailment] else None):
        node.takes_clients, node.unreadable_until = False, math.inf
        sleep(1)
        owed, dials = list(node.confirmed), AILMENTS[ailment]
        node.clock_lead_s = max(node.clock_lead_s, dials.get("clock_ahead_s", 0))
        node.afflict(**dials)
        network.wires.isolate(node, ailment == "cut off")
        sleep(random.uniform(0, 3))
        if blow == "pause":
            node.process.send_signal(signal.SIGSTOP)
        else:
            node.stop() if blow == "SIGTERM" else node.kill()
            network.alter_folder(node, blow)
        sleep(0.5)
        missed = list(witness.confirmed)[-20:]
        sleep(3)
        if blow == "pause":
            node.process.send_signal(signal.SIGCONT)
        else:
            node.afflict(**dials | {"reads_fail": False})
            node.start()
        question(network, node, owed + missed * 20, 4, pair)
        node.afflict()
        network.wires.isolate(node, False)
    readiness = spawn(network.await_readiness, node)
    while readiness.is_alive():
        question(network, node, owed + missed * 20, 0.1, pair + ", and then well again")
    check("two troubles at once lose nothing", holds(node, owed), (node, pair))
    node.takes_clients, node.unreadable_until = True, now() + 3
    sleep(3)


def question(network, node, ids, seconds, story):
    """Asks for payments that the node must hold or know that it may lack, and sends them again."""
    deadline = now() + seconds
    while now() < deadline:
        id = random.choice(ids)
        code = node.code_of("/v1/transactions/" + id)
        check("a node in two troubles denies nothing", code in (200, "not_ready", "busy"), (node, story, id, code))
        if not network.history.parents(id):  # A child would wait for its parents.
            answer = node.submit(network.history.sent[id])
            check("a node in two troubles tells no repeat to pay again", answer["code"] in ("accepted", "busy"), (story, answer))
        sleep(0.05)


def cramped():
    """A disk is full through a crash and a stop, and while a payment is shown to it whose only holder then dies."""
    network = Network(4, rate=120, clock_error_s=10)
    holder, _, _, full = network.nodes
    sleep(DELIVERY_S + 5)
    with network.fault("full disk, and restarts", full):
        full.takes_clients = False
        sleep(1)
        owed = list(full.confirmed)
        full.afflict(disk_is_full=True)
        answers = full.submit_batch([network.history.send(make()), network.history.sent[owed[0]]])
        check("a repeat is accepted beside what finds no room", [it["code"] for it in answers] == ["busy", "accepted"], answers)
        for end in full.kill, full.stop:
            full.afflict()
            sleep(2)
            full.afflict(disk_is_full=True)
            sleep(0.1 if end == full.kill else 2)
            end()
            check("a node starts on a full disk, and serves what it holds", holds(full.start(), owed), full)
        full.afflict()
    network.await_readiness(full)
    for blow in None, "power":
        lose_the_holder(network, full, holder, blow)
    network.finish()
    network.stop()


def lose_the_holder(network, full, holder, blow):
    with network.fault("the only holder dies before there is room", *network.nodes):
        holder.takes_clients = False
        sleep(2)
        full.afflict(disk_is_full=True)
        network.wires.cut_off([full, holder])
        shown = network.stock(holder, 500)
        sleep(20)
        holder.kill()
        full.afflict()
        network.wires.cut_off([holder])
        if blow:
            sleep(3)
            network.restart(full, blow, must_catch_up=False)
            full.takes_clients = False
        for _ in range(350):
            code = full.code_of("/v1/transactions/" + random.choice(shown))
            check("a node denies nothing that it was shown while full", code in (200, "not_ready"), (blow, code))
            sleep(0.1)
        network.wires.cut_off([])
        holder.start().takes_clients = True
    check("what a full node was shown comes once its holder is back", until(lambda: holds(full, shown), HEAL_S), full)
    network.await_readiness(full)


def steps():
    """Clocks step by hours while payments expire, under a ban, and around a repeat. A page waits through a cut."""
    # With four listeners, one wrong clock is less than half of any node's votes.
    network = Network(5, rate=120, ttl_s=30, clock_error_s=5)
    history, (a, b, c, _, dialler) = network.history, network.nodes
    history.right_clocks_prevail = True
    sleep(DELIVERY_S + 2)
    a.change("PUT", "/v1/admin/bans?target=192.0.2.1&duration=1h")
    with stepped(network, a, 3 * HOUR_S):
        sleep(2)
        a.change("PUT", "/v1/admin/bans?target=192.0.2.2&duration=1h")  # Which saves the list.
    network.restart(a, "power")
    check("a moment of a wrong clock lifts no ban", b"192.0.2.1" in a.request("/v1/admin/bans")[1], a)

    with network.fault("cut off under a page", c):
        page = spawn(wait_for_a_page, c)
        sleep(1)
        network.wires.isolate(c)
        page.join()
        network.wires.isolate(c, False)
    network.await_readiness(c)

    sleep(20)
    for node in b, dialler:
        with stepped(network, node, -3 * HOUR_S):
            sleep(DELIVERY_S)
            expired = [id for id in list(history.accepted) if history.expiry(id) + 5 < now()]
            revived = set(expired).intersection(node.ids("&partial=true"))
            check("a clock that is set back revives nothing", expired and not revived, (node, len(revived), len(expired)))
            question(network, node, [id for id, at in list(a.confirmed.items()) if 6 < now() - at < 9], 3, "clock behind")
    sleep(HEAL_S)
    network.finish()
    network.stop()


@contextlib.contextmanager
def stepped(network, node, ahead_s):
    with network.fault("wrong clock", node):
        node.takes_clients, node.clock_lead_s = False, max(node.clock_lead_s, ahead_s)
        sleep(2)
        node.afflict(clock_ahead_s=ahead_s)
        yield
        node.afflict()
    network.await_readiness(node)
    sleep(5)  # What a step of its clock expires may take that long to go.
    node.takes_clients = True


def wait_for_a_page(node):
    """Hardly any ID is in its sample, so it waits to the end."""
    page = node.json(f"/v1/admissions/page?from=now&sample={2**32 - 1}&wait=12s")
    check("a page that has waited through a cut is partial", page["partial"], page)


def laggard():
    """A node whose clock is behind heals a cut of a minute among endless chains, on links so slow that the heal lasts."""
    network = Network(4, rate=120, clock_error_s=60)
    *others, slow = network.nodes
    network.clients += [spawn(spend_the_last, network, others[0])]
    sleep(DELIVERY_S + 5)
    with network.fault("cut off, with a slow clock", slow, settles_s=HEAL_S):
        slow.takes_clients = False
        sleep(1)
        slow.afflict(clock_ahead_s=-45)
        sleep(5)
        network.wires.cut_off([slow])
        sleep(60)
        latest, healed_at = [id for node in others for id in list(node.confirmed)[-20:]], now()
        for node in others:
            network.wires.slow(node)
        network.wires.cut_off([])
    has_healed = until(lambda: serves_all(network, slow, latest), HEAL_S)
    log("summary", f"healed in {now() - healed_at:.1f} s")
    check("a clock that is behind does not hold up a heal", has_healed, slow)
    network.await_readiness(slow)
    slow.afflict()
    sleep(5)
    network.finish()
    network.stop()
