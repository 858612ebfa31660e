"""Stories for corners that known bugs have shown: a load balancer, a slow copy, the small files, and a row of full nodes."""

import contextlib
import json
import os
import random

from aftermath import UNPROVEN, dialling, latecomer, patient_sceptic, pay_all, settle, strike, take_out
from crossed import await_all, finish, import_again, retire, take_away, watch
from history import DELIVERY_S, HEAL_S
from network import Network
from node import NO_ANSWER, PEER_PORT, parse_lines
from record import check, expect_failure, log, now, sleep, spawn, together, until
from recovery import holds
from transactions import make, stamp
from twofold import AILMENTS
from wires import BALANCER

SMALL_POOL, BANNED = "--max-pool-size=16MiB", "192.0.2.0/24"


def behind_a_balancer(count, rate):
    """Three listeners dial each other. The rest know only a balancer that leads to those, and one of them listens too."""

    def flags(node):
        if node.number < 3:
            return dialling(node, *{0, 1, 2} - {node.number})
        return ["--no-discovery", f"--seed={BALANCER}:{PEER_PORT}"]

    return Network(count, rate, diallers=count - 4, seeds=0, flags=flags)


def bounce(network, node, blow, down_s=0.5):
    node.takes_clients = False
    sleep(2 * (blow == "empty folder"))
    come_back = take_out(network, node, blow)
    sleep(down_s)
    come_back()
    node.takes_clients = True


def balanced():
    """The only holder of a backlog dies behind a balancer while it is being fetched. Then the others, or the takers, restart."""
    network = behind_a_balancer(5, rate=100)
    sleep(DELIVERY_S + 2)
    for who in "nobody", "the other listeners", "the takers":
        with network.fault(f"a holder dies behind a balancer, and {who} restart", *network.nodes, settles_s=HEAL_S):
            die_behind_a_balancer(network, who)
    check("a debt that is paid leaves the disk", until(lambda: not any(map(has_recorded_debt, network.nodes[3:])), HEAL_S))
    settle(network)
    finish(network)


def die_behind_a_balancer(network, who):
    wires, (holder, *others), takers = network.wires, random.sample(network.nodes[:3], 3), network.nodes[3:]
    wires.cut_off(others)
    wires.balance([holder])
    for node in takers:
        node.kill()
    recalls_last_debt = any(map(has_recorded_debt, takers))
    holder.takes_clients, own = False, []
    for _ in range(4):
        own += pay_all(network, holder, [make(size=60_000) for _ in range(40)])
        sleep(0.2)
    check("a node that is cut off accepts", len(own) == 160, len(own))
    sleep(3)
    wires.slow(holder)
    together(*[(node.start,) for node in takers])
    check("the holder really began to send", until(lambda: all(listed(node) & set(own) for node in takers), DELIVERY_S))
    sleep(1)
    holder.kill()
    check("the holder really left too soon", not any(holds(node, own) for node in takers))
    wires.cut_off([])
    struck = {"nobody": [], "the other listeners": others, "the takers": takers}[who]
    together(*[(bounce, network, node, random.choice(["power", "SIGTERM"])) for node in struck])
    wires.balance(others)
    together(*[(doubt, node, own, 15, f"no other listener settles a debt, if {who} restart") for node in takers])
    wires.slow(holder, False)
    holder.start().takes_clients = True
    wires.balance(network.nodes[:3], in_turn=True)  # Or chance would decide how soon a visit finds the holder.
    check("a backlog comes once its holder is back", until(lambda: all(holds(node, own) for node in network.nodes), HEAL_S), who)
    promise = "a debt ends though it was paid just before a kill" if recalls_last_debt else "a debt ends once it is paid"
    if not check(promise, until(lambda: all_give_digests(network), HEAL_S), who):
        check("a debt ends once it is paid", any(is_paid_by(network, node) for node in others), who)


def all_give_digests(network):
    return all(node.code_of("/v1/digest") == 200 for node in network.nodes)


def is_paid_by(network, listener):
    network.wires.balance([listener])
    return until(lambda: all_give_digests(network), DELIVERY_S)


def has_recorded_debt(node):
    path = node.folder / "state"
    return path.exists() and any(word in path.read_bytes() for word in (b"\ngap ", b"\ndebt "))


def listed(node):
    return {line["id"] for line in parse_lines(node.request("/v1/admissions?follow=false&partial=true")[1].splitlines())}


def doubt(node, ids, seconds, promise):
    deadline = now() + seconds
    while now() < deadline:
        sleep(0.05)
        with contextlib.suppress(*NO_ANSWER):
            id = random.choice(ids)
            count = node.json(f"/v1/digest?from_ms={stamp(id)}&to_ms={stamp(id) + 1}").get("count")
            code = node.code_of("/v1/transactions/" + id)
            log("doubted", node.number, id, code, count)
            check(promise, code != "not_found" and (count is None or code == 200), (node, id, now(), code, count))


def rolled():
    """Behind a balancer, listeners are restarted or wiped in turn while others catch up from them. Nothing is ever missing."""
    network = behind_a_balancer(6, rate=180)
    listeners, takers = network.nodes[:3], network.nodes[3:]
    network.wires.balance(listeners)
    network.stock(listeners[0], 8000)
    network.clients += [spawn(patient_sceptic, network, node, HEAL_S + 15) for node in network.nodes]
    sleep(DELIVERY_S + 2)
    with network.fault("a rolling restart", *network.nodes, settles_s=HEAL_S):
        for node in listeners:
            network.wires.slow(node)
        for node, blow in zip(listeners * 2, random.sample(["power", "SIGTERM", "afresh", "empty folder", "kill", "cut off"], 6)):
            bounce(network, random.choice(takers), random.choice(["empty folder", "afresh"]))
            sleep(random.uniform(0, 2))
            bounce(network, node, blow, down_s=3)
            sleep(8)
        for node in listeners:
            network.wires.slow(node, False)
    settle(network)
    finish(network)


# How a copy is made: what the file has at first, and in what order its pieces are written.
COPIES = {
    "from start to end": (lambda size: b"", sorted),
    "over zeros": (bytes, sorted),
    "in many places at once": (bytes, lambda pieces: random.sample(pieces, len(pieces))),
    "over other bytes": (os.urandom, sorted),
}


def recopied():
    """Files with only copies are copied slowly back into pools that fill meanwhile. Those nodes are struck during the copy, and at its end."""
    network = Network(5, rate=100, flags=lambda node: [SMALL_POOL] * (node.number > 0))
    witness, *small = network.nodes
    sleep(DELIVERY_S + 2)
    with network.fault("slow copies into full pools", *network.nodes, settles_s=HEAL_S):
        copies = [spawn(copy_back, network, node, manner) for node, manner in zip(small, random.sample(list(COPIES), 4))]
        sleep(random.uniform(6, 15))
        fill(network, witness, small)
        for copy in copies:
            copy.join()
    settle(network)
    finish(network)


def fill(network, payer, nodes):
    for _ in range(6):
        pay_all(network, payer, [make(size=60_000) for _ in range(60)])
        sleep(1)
    check("the pools really filled", until(lambda: all(node.size() > 14 << 20 for node in nodes), HEAL_S))


def copy_back(network, node, manner):
    """The node must leave the copy alone, however long it pauses."""
    only, segment = take_away(network, node)
    whole, (filler, order) = node.folder.with_suffix(".away").read_bytes(), COPIES[manner]
    step, blows = len(whole) // 8 + 1, random.sample(["kill", "power", "SIGTERM", "pause"], 4)
    pauses = dict(zip(random.sample(range(2, 7), 5), [*blows, "long"]))
    node.takes_clients = True
    with open(segment, "xb", buffering=0) as file:
        file.write(filler(len(whole)))
        for place, offset in enumerate(order(range(0, len(whole), step))):
            os.pwrite(file.fileno(), whole[offset : offset + step], offset)
            os.setxattr(file.fileno(), "user.synced", b"%d" % os.fstat(file.fileno()).st_size)
            log("copied", node.number, manner, offset, os.fstat(file.fileno()).st_nlink)
            sleep(70 if pauses.get(place) == "long" else random.uniform(0, 6) * (place < 7))
            if pauses.get(place) in blows:
                strike(network, node, random.choice(list(AILMENTS)), pauses[place])
    node.takes_clients = False
    sleep(random.choice([0, random.uniform(0, 8)]))
    retire(network, node)
    node.flags.remove(SMALL_POOL)
    node.start()
    import_again(node, segment)
    is_kept = until(lambda: holds(network.nodes[0], only), HEAL_S)
    lost = set(only).difference(listed(network.nodes[0]))
    check(f"a copy that is made {manner} is not lost", is_kept, (node, len(lost), pauses))
    for id in lost:  # It has been counted once.
        del network.history.accepted[id]
    node.takes_clients, node.unreadable_until = True, now() + 3


def flip(content):
    place = random.randrange(len(content))
    return content[:place] + bytes([content[place] ^ 1 << random.randrange(8)]) + content[place + 1 :]


NICKS = {
    "flipped": flip,
    "cut short": lambda content: content[: random.randrange(len(content))],
    "zeroed": lambda content: bytes(len(content)),
    "overwritten": lambda content: os.urandom(len(content)),
}


def nicked():
    """Each small file is damaged in turn, in four ways at four nodes, each of which has a ban and payments that no peer holds."""
    network = Network(5, rate=100)
    witness, *victims = network.nodes
    watch(network, witness)
    sleep(DELIVERY_S + 2)
    done = set()
    for node in victims:
        ban(node)
        network.restart(node, "SIGTERM", must_catch_up=False)  # Which makes the rest of its files.
    while kinds := {kind for node in victims for kind in small_files(node)} - done:
        done.add(kind := random.choice(sorted(kinds)))
        with network.fault(f"{kind} is damaged", *network.nodes, settles_s=HEAL_S):
            is_clean = len(done) % 3 == 0
            together(*[(nick, network, node, kind, how, is_clean) for node, how in zip(victims, random.sample(list(NICKS), 4))])
            await_all(network)
    log("summary", f"{len(done)} kinds of file")
    settle(network)
    finish(network)


def ban(node):
    check("a ban is taken", node.change("PUT", f"/v1/admin/bans?target={BANNED}&duration=1h") == 204, node)


def small_files(node):
    """One of each kind. Damage to `format` is to stop a node."""
    files = {}
    for path in node.files():
        with contextlib.suppress(FileNotFoundError):
            if path.suffix not in (".segment", ".new") and path.name not in ("format", "draft") and path.stat().st_size:
                files[path.suffix if path.suffix == ".count" else path.name] = path
    return files


def nick(network, node, kind, how, is_clean):
    ban(node)
    network.wires.isolate(node)
    sleep(1)
    node.takes_clients, story = False, (node, kind, how)
    node.stop() if is_clean else node.kill()
    if path := small_files(node).get(kind):
        content = path.read_bytes()
        path.write_bytes(NICKS[how](content))
        log("nicked", node.number, kind, how)
    if not check("a node starts after damage to a small file", starts(node), (story, node.said()[-300:])):
        path.write_bytes(content)
        node.start()
    check("damage to a small file loses no OK", holds(node, list(node.confirmed)), story)
    check("a node with no peer is not ready", node.status_of("/readyz") == 503, story)
    check("a ban outlasts any damage to one file", BANNED in json.dumps(node.json("/v1/admin/bans")), story)
    network.wires.isolate(node, False)
    node.takes_clients = True


def starts(node):
    with contextlib.suppress(AssertionError):
        return node.start()


def convoy():
    """Two pairs are joined only by a row of three full nodes. All are struck while chains and late stamps cross."""
    dials = [(1, 2), (0,), (0, 3), (4,), (3,), (4, 6), (5,)]
    network = Network(7, rate=140, seeds=0, flags=lambda node: dialling(node, *dials[node.number]) + [SMALL_POOL] * (2 <= node.number <= 4))
    a, b, *row, c, d = network.nodes
    network.clients += [spawn(latecomer, network, 100)]
    network.clients += [spawn(patient_sceptic, network, node, HEAL_S) for node in network.nodes]
    sleep(DELIVERY_S + 2)
    with network.fault("full nodes between", *network.nodes, settles_s=HEAL_S):
        fill(network, a, row)
        blows = [*zip(row, random.sample(["power", "pause", "SIGTERM"], 3)), (a, "power"), (c, "afresh"), (d, "empty folder")]
        for node, blow in random.sample(blows, len(blows)):
            bounce(network, node, blow, down_s=3)
            sleep(random.uniform(6, 10))
        owed = [id for node in network.nodes for id in list(node.confirmed)]
        check("payments cross a row of full nodes", until(lambda: all(holds(node, owed) for node in (a, b, c, d)), HEAL_S))
        for node in row:
            node.flags.remove(SMALL_POOL)
            bounce(network, node, "SIGTERM")
    settle(network)
    finish(network)
