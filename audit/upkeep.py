"""What goes on beside the relay: doubt about a peer that cannot read, the scrub, and an operator's pins, bans and settings."""

import json
import os
import random
import signal

from history import DELIVERY_S, HEAL_S
from network import Network
from node import PEER_PORT, command
from record import check, now, sleep, spawn, together, until
from recovery import holds
from transactions import stamp

OUTAGE_S = 50


def doubt():
    """Three nodes of four are wiped, and the fourth cannot read for longer than they wait. It is killed like that, and later stopped."""
    network = Network(4, rate=240, clock_error_s=5)
    holder, *others = network.nodes
    old = network.stock(holder, 10_000)
    sleep(DELIVERY_S + 1)
    with network.fault("the only holder cannot read", *network.nodes):
        quiesce(network)
        network.restart(holder, "SIGTERM")
        quiesce(network)
        outage = spawn(fail_and_restart, holder)
        together(*[(wipe_and_ask, network, node, old, outage) for node in others])
    for node in others:
        check("a doubt ends with its cause", until(lambda: node.code_of("/v1/digest") == 200, HEAL_S) and holds(node, old), node)

    with network.fault("the only holder cannot read, and stops", *network.nodes):
        quiesce(network)
        network.restart(holder, "SIGTERM")
        quiesce(network)
        holder.afflict(reads_fail=True)
        together(*[(network.restart, node, "empty folder", 1, False) for node in others])
        sleep(5)
        said = len(holder.said())
        holder.stop()
        check("a stop that strands transactions says so", "has reached no peer" in holder.said()[said:], holder.said()[said:])
        holder.afflict()
        holder.start().takes_clients = True
    sleep(HEAL_S + 5)
    network.finish()
    network.stop()


def fail_and_restart(node):
    node.afflict(reads_fail=True)
    sleep(OUTAGE_S)
    node.kill()
    node.afflict()
    sleep(8)
    node.start()


def quiesce(network):
    """Lets all that has been accepted reach the one folder that will be left."""
    for node in network.nodes:
        node.takes_clients = False
    sleep(3)


def wipe_and_ask(network, node, old, outage):
    history, end_ms, doubts = network.history, max(map(stamp, old)) + 1, 0
    network.restart(node, "empty folder", must_catch_up=False)
    while outage.is_alive():
        id, is_ready = random.choice(old), node.status_of("/readyz") == 200
        codes = {node.code_of(f"/v1/transactions/{id}{query}") for query in ("", "?wait=100ms")}
        check("a node in doubt denies nothing", codes <= {200, "not_ready"}, (node, codes))
        doubts += is_ready and "not_ready" in codes
        for query in "", f"?to_ms={end_ms}", f"?from_ms={stamp(old[0])}":
            answer = node.json("/v1/digest" + query)
            check("no part of a digest passes for the whole", answer.get("code") == "not_ready" or holds(node, old), answer)
        is_whole = node.status_of("/v1/admissions?follow=false") == 200
        is_whole |= not node.json("/v1/admissions/page?limit=1")["partial"] or not node.json("/v1/status")["partial"]
        check("no part of a listing passes for the whole", not is_whole or holds(node, old), node)
        answer = node.submit(history.sent[id])
        check("a wiped node tells no repeat to pay again", answer["code"] in ("accepted", "busy"), (node, answer))
    check("the doubt could be watched", doubts > 5, (node, doubts))


def scrub():
    """Segments roll every 2 s. Nodes lose power among them, and then damage is done that no client reads."""
    network = Network(3, rate=900, ttl_s=40, clock_error_s=5, flags=lambda _: ["--max-pool-size=64MiB"])
    history, (a, b, c) = network.history, network.nodes
    sleep(5)
    for node in network.nodes * 3:
        network.restart(node, "power", down_s=0.1)
        sleep(random.uniform(0, 2))
    sleep(12)
    for node, other in (a, b), (c, a):
        with network.fault("damage", node):
            recent = [history.sent[id] for id, at in list(other.confirmed.items()) if 5 < now() - at < 7]
            victims, node.is_damaged = random.sample(recent, 10), True
            node.spoil(*victims)
            is_found = until(lambda: node.json("/v1/status")["damage_found"], history.ttl_s / 2)
            check("the scrub finds damage that nobody reads", is_found, node)
        is_mended = until(lambda: all(map(node.serves, victims)) and node.code_of("/v1/digest") == 200, DELIVERY_S)
        check("damage is fetched again", is_mended, node)
    with network.fault("lost segment", b):
        b.takes_clients, b.is_damaged = False, True
        sleep(0.5)
        b.stop()
        segment = sorted(b.folder.glob("pool/*.segment"))[-5]
        for path in segment, *b.folder.glob(f"pool/{segment.name[:12]}-*.count"):
            path.unlink()
        check("verify finds a segment that went with its count", command("verify", "--data-dir", b.folder)[0] == 3, b)
        check("a lost segment is reported", b.start().json("/v1/status")["damage_found"], b)
        network.await_readiness(b)
        b.takes_clients = True
    sleep(5)
    network.finish()
    network.stop()


def operator():
    """Pins, bans and new settings, under load and through restarts."""

    def settings(node):
        node.key_file, node.config = node.folder.with_suffix(".key"), node.folder.with_suffix(".toml")
        node.key = command("key", "--key-file", node.key_file)[1].decode().strip()
        node.config.write_text("")
        return [f"--key-file={node.key_file}", f"--config={node.config}", "--outbound=2"]

    network = Network(5, rate=300, flags=settings)
    a, b, c, _, dialler = network.nodes
    sleep(12)
    pins(network, dialler, a)
    bans(network, b, c)
    reloads(network, dialler, a)
    sleep(5)
    network.finish()
    network.stop()


def links(node, peer=None):
    return [link for link in node.json("/v1/status")["links"] if peer is None or link["key"] == peer.key]


def is_pinned(node, peer):
    return any(link["pinned"] for link in links(node, peer))


def pins(network, node, peer):
    path = f"/v1/admin/pins?peer={peer.key}@{peer.ip}:{PEER_PORT}"
    check("a pin is taken", node.change("PUT", path) == 204 and until(lambda: is_pinned(node, peer), 10), node)
    network.restart(peer, "power", down_s=8)
    check("a pinned peer is dialled again", until(lambda: is_pinned(node, peer), 15), node)
    with network.fault("impostor", peer):
        peer.kill()
        key = peer.key_file.rename(peer.key_file.with_suffix(".kept"))
        copy = peer.key_file.with_suffix(".key.tidewire-copy")
        copy.unlink()
        peer.start()
        is_greeted = until(lambda: any(link["dialled"] == f"{peer.ip}:{PEER_PORT}" for link in links(node)), 15)
        check("no other key is greeted at a pinned address", not is_greeted and "another key" in node.said(), links(node))
        peer.kill()
        os.replace(key, peer.key_file)
        copy.unlink()
        peer.start()
    check("a pinned peer is dialled again", until(lambda: is_pinned(node, peer), 15), node)
    check("a pin is lifted", node.change("DELETE", path) == 204 and until(lambda: not is_pinned(node, peer), 3), node)


def bans(network, node, peer):
    """The peer has pinned the node, and so keeps trying."""
    peer.change("PUT", f"/v1/admin/pins?peer={node.ip}:{PEER_PORT}")
    check("a pin is taken", until(lambda: links(node, peer), 10), peer)
    check("a ban is taken", node.change("PUT", f"/v1/admin/bans?target={peer.key}&duration=1h") == 204, node)
    network.restart(node, "power")
    check("a ban outlasts a loss of power", peer.key in json.dumps(node.json("/v1/admin/bans")), node)
    check("a banned key has no link", not until(lambda: links(node, peer), 12), node)
    node.change("DELETE", f"/v1/admin/bans?target={peer.key}")
    check("a lifted ban lets the peer back", until(lambda: links(node, peer), 15), node)
    node.change("PUT", f"/v1/admin/bans?target={peer.key}&duration=1h")
    check("a ban ends the links that there are", until(lambda: not links(node, peer), 2), node)


def reloads(network, node, peer):
    def reload(text):
        node.config.write_text(text)
        node.process.send_signal(signal.SIGHUP)

    before = {link["id"] for link in links(node)}
    reload(f'peer = ["{peer.key}@{peer.ip}:{PEER_PORT}"]')
    check("SIGHUP applies a new pin", until(lambda: is_pinned(node, peer), 10), node)
    for _ in range(50):
        reload("peer = [nonsense")
        sleep(0.05)
    check("settings that are wrong change nothing", is_pinned(node, peer), node)
    check("SIGHUP keeps the other links", before <= {link["id"] for link in links(node)}, (before, links(node)))
    reload("")
    check("SIGHUP lifts a pin", until(lambda: not is_pinned(node, peer), 3), node)
