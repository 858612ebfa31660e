"""A node that is given next to no processor time, and more clients than it can serve."""

import collections
import http.client
import itertools
import json
import resource
import signal

from node import API_PORT, NO_ANSWER, Node
from record import check, log, now, sleep, spawn, together, until
from transactions import framed, id_of, make

CROWD = 3000


def overload():
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CROWD, 2 * CROWD))
    node, ids = Node().start(), collections.defaultdict(list)
    starving = spawn(starve, node, now() + 30)
    together(*[(send_batches, node, starving, ids)] * 48)
    sleep(2)
    stalling = spawn(stall_relay, node)
    together(*[(send_batches, node, stalling, ids)] * 2)
    check("a node recovers from overload", until(lambda: node.submit(make())["code"] == "accepted", 5))
    sleep(2)
    held = set(node.ids())
    check("some batches were refused as a whole, and some accepted", ids["refused whole"] and ids["accepted"], list(ids))
    for id in ids["refused whole"]:
        check("nothing of a batch that was refused as a whole is taken", id not in held, id)
    for id in ids["accepted"]:
        check("an overloaded node drops nothing that it accepted", id in held, id)
    check("an overloaded node says accepted or busy", {*ids} <= {"accepted", "busy", "refused whole"}, list(ids))
    log("summary", str({code: len(found) for code, found in ids.items()}))
    crowd(node)
    node.stop()


def starve(node, deadline):
    stalls_s = itertools.cycle([0.2, 0.2, 1.2, 0.2, 0.2, 2.2])
    while now() < deadline:
        node.process.send_signal(signal.SIGSTOP)
        sleep(next(stalls_s))
        node.process.send_signal(signal.SIGCONT)
        sleep(0.003)


def stall_relay(node):
    """The API runs on, and gives up on requests that the relay will come to later."""
    for _ in range(3):
        node.afflict(relay_stalls=True)
        sleep(2)
        node.afflict()
        sleep(2)


def send_batches(node, starving, ids):
    while starving.is_alive():
        bodies = [make(size=50) for _ in range(400)]
        try:
            status, reply = node.request("/v1/batches", framed(bodies), timeout=30)
        except NO_ANSWER:
            ids["none"] += map(id_of, bodies)
            continue
        check("a batch is refused as a whole only with busy", status == 200 or json.loads(reply)["code"] == "busy", reply)
        codes = [it["code"] for it in json.loads(reply)["results"]] if status == 200 else ["refused whole"] * len(bodies)
        log("batch", status, id_of(bodies[0]), collections.Counter(codes))
        for body, code in zip(bodies, codes):
            ids[code].append(id_of(body))
        sleep(0.5)


def crowd(node):
    """More clients than the node keeps connections for, each with a child whose parent never comes."""
    ghost, connections = id_of(make()), [http.client.HTTPConnection(node.ip, API_PORT, timeout=15) for _ in range(CROWD)]
    for connection in connections:
        connection.request("POST", "/v1/transactions", make([ghost]), node.headers)
    for connection in connections:
        try:
            code = json.load(connection.getresponse())["code"]
        except NO_ANSWER as error:
            code = repr(error)
        check("every client in a crowd is answered", code in ("busy", "missing_parents"), code)
    check("a node recovers from overload", node.submit(make())["code"] == "accepted")
