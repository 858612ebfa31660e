"""Clients of the HTTP API: wallets, followers, and readers that look for a wrong answer."""

import base64
import bisect
import collections
import contextlib
import json
import math
import random

from history import DELIVERY_S
from node import NO_ANSWER, is_near_a_wrong_clock, parse_lines
from record import check, log, now, sleep, until
from transactions import digest, id_of, make, parents_of, stamp


def wallet(network, node):
    """Ten times a second, submits a shuffled batch in which half have parents. What got no answer is sent again."""
    history, recent, unanswered = network.history, collections.deque(maxlen=30), []
    while network.is_loaded:
        sleep(0.1)
        if not node.takes_clients:
            continue
        confirmed, bodies = node.confirmed, unanswered[:20]
        usable = [id for id in recent if id in confirmed and now() - stamp(id) / 1000 < history.ttl_s / 2]
        for _ in range(max(1, round(network.rate / len(network.nodes) / 30))):
            choice = sorted({*usable, *(id for id in map(id_of, bodies[-2:]) if now() - stamp(id) / 1000 < 1)})
            parents = random.sample(choice, min(len(choice), random.choice([0, 0, 0, 1, 1, 3])))
            bodies.append(history.send(make(parents, random.randint(network.size // 2, network.size * 3 // 2))))
        random.shuffle(bodies)
        sent_at, unanswered = now(), []
        try:
            answers = node.submit_batch(bodies) if len(bodies) > 1 else [node.submit(bodies[0])]
        except NO_ANSWER:
            log("no answer", node.number, list(map(id_of, bodies)))
            history.codes["none"] += len(bodies)
            unanswered = bodies
            continue
        for id, answer in zip(map(id_of, bodies), answers):
            history.codes[kind_of(history, node, id, sent_at, answer)] += 1
            if answer["code"] == "accepted":
                is_right = (answer["id"], answer["expires_at_ms"]) == (id, stamp(id) + history.life_s * 1000)
                check("an OK names the ID and the expiry", is_right, answer)
                history.accepted.setdefault(id, (now(), {node}))
                confirmed.setdefault(id, now())
                recent.append(id)
            else:
                check("every refusal has a cause", has_cause(history, node, id, sent_at, answer), (node, id, answer))


def kind_of(history, node, id, sent_at, answer):
    """A node must refuse while it stops, or in place of `clock` just after a fault, and may while it cannot read. Any other `busy` is held against it."""
    if answer["code"] == "busy" and node.is_stopping() and "stopping" in answer["detail"]:
        return "stopping"
    if answer["code"] == "busy" and sent_at < node.unreadable_until:
        return "unreadable"
    if history.may_be_outvoted and "so far from its peers'" in answer.get("detail", "") and is_near_a_wrong_clock(sent_at):
        return "outvoted"
    if answer["code"] == "busy" and "a repeat" in answer["detail"]:
        was_too_old = max(sent_at, node.woke_at) - stamp(id) / 1000 > history.clock_error_s
        if was_too_old and any(node in fault.victims and sent_at < fault.ended + DELIVERY_S for fault in history.faults):
            return "too old"
    return answer["code"]


def has_cause(history, node, id, sent_at, answer):
    if answer["code"] == "clock":
        return now() - stamp(id) / 1000 > history.clock_error_s
    if answer["code"] == "missing_parents":
        missing = set(answer["missing"])
        owed = [parent for parent in history.unexpired(missing) if node.confirmed.get(parent, sent_at) < sent_at]
        return missing and missing <= set(history.parents(id)) and (node.is_damaged or not owed)
    return answer["code"] == "busy"  # These are counted at the end.


def follower(history, node):
    query, stream = "", history.streams[node]
    while True:
        with contextlib.suppress(*NO_ANSWER):
            folder, rest = node.folders, b""
            with node.open("/v1/admissions" + query, timeout=None) as response:
                while response.status == 200 and (chunk := response.read1(1 << 20)):
                    *lines, rest = (rest + chunk).split(b"\n")
                    if admissions := parse_lines(lines):
                        query, heard_at = "?after=" + admissions[-1]["cursor"], now()
                        stream.extend((heard_at, folder, line["id"], line["admitted_at_ms"]) for line in admissions)
                        log("admitted", node.number, [line["id"] for line in admissions])
        sleep(0.05)


def is_disputed(history, node, answer, asked_at):
    """Whether this rightly refuses what may have expired by a wrong clock."""
    return b"clock is in dispute" in answer and is_near_a_wrong_clock(asked_at, node if history.right_clocks_prevail else None)


def reader(network, node):
    """Asks for any transaction that the node confirmed, for the latest, and for one that is about to expire."""
    history = network.history

    def judge_gone(asked_at, is_gone, example):
        if now() - asked_at < 1 and now() > node.woke_at + 2:
            check("the expired is gone from every answer", is_gone, (node, example))

    while network.is_loaded:
        sleep(0.05)
        confirmed = node.confirmed
        ids = list(confirmed)
        if not ids or not node.takes_clients:
            continue
        if node.ready_at == math.inf:
            node.is_ready()  # From then on it is asked for the whole, and not for a part.
        # They were confirmed in nearly the order of their stamps.
        place = bisect.bisect(ids, now() + 0.5, key=history.expiry)
        expiring = [id for id in ids[place : place + 20] if 0.3 < history.expiry(id) - now() < 1]
        with contextlib.suppress(*NO_ANSWER):
            for id in [random.choice(ids), ids[-1], *expiring[:1]]:
                asked_at = now()
                status, body = node.request("/v1/transactions/" + id)
                if status == 200:
                    check("bodies match their IDs", id_of(body) == id, (node, id))
                elif status == 503 and (asked_at < node.unreadable_until or is_last_word(node, json.loads(body)) or is_disputed(history, node, body, asked_at)):
                    continue
                if history.expiry(id) > now() and confirmed is node.confirmed and not node.is_damaged:
                    check("what was accepted is served until it expires", status == 200, (node, id, status, body[:200]))
                elif history.expiry(id) > now() and confirmed is node.confirmed:
                    check("a damaged node denies nothing that it accepted", status != 404, (node, id))
                if history.expiry(id) + 5 < asked_at:
                    judge_gone(asked_at, status == 404 or is_unsure(status, body), (id, status))
                    if is_unsure(status, body) and history.calm_from() < now():
                        expect_denial(history, node, id)
            asked_at = now()
            expired = node.json(f"/v1/digest?partial=true&from_ms=0&to_ms={int((asked_at - history.life_s - 5) * 1000)}")
            if asked_at > node.unreadable_until and not is_last_word(node, expired) and not is_disputed(history, node, json.dumps(expired).encode(), asked_at):
                judge_gone(asked_at, expired == digest([]), expired)


def is_last_word(node, answer):
    """Whether a stopping node says `busy` in place of hanging up. It may do so only in its last second, and what it takes to exit."""
    process, is_refusal = node.process, answer.get("code") == "busy" and "stopping" in answer["detail"]
    return is_refusal and node.is_stopping() and until(lambda: process.poll() is not None, 3)


def is_unsure(status, body):
    """Whether this is the refusal that stands for a 404 whenever a node has to catch up."""
    return status == 503 and json.loads(body)["code"] == "not_ready"


def expect_denial(history, node, id, must_wait=False):
    """With no fault near, only a stall of the machine can make a node unsure, and that is soon made good."""
    seconds = max(3, history.calm_from() - now()) if must_wait else 3
    is_denied = until(lambda: node.code_of("/v1/transactions/" + id) == "not_found", seconds)
    if must_wait or history.calm_from() < now():
        check("a node that no fault troubles says what is absent", is_denied, (node, id))


def survey(history, node, is_still):
    """Lists a node, judges the listing, and gives its IDs. If nothing is arriving, all other answers must agree."""
    asked_at, lines = now(), node.listing("&bodies=true")
    places = {line["id"]: place for place, line in enumerate(lines)}
    log("listed", node.number, len(lines))
    check("nothing is listed twice", len(places) == len(lines), node)
    order = "a listing has parents first" + (", even after damage" if node.is_damaged else "")
    for place, line in enumerate(lines):
        id, body = line["id"], base64.b64decode(line["body"])
        check("bodies match their IDs", id_of(body) == id, (node, id))
        check("the expired is gone from every answer", history.expiry(id) + 5 > asked_at, (node, id))
        late = [parent for parent in parents_of(body) if places.get(parent, place) >= place]
        check(order, not (late and history.unexpired(late)), (node, id))
    if is_still and lines:
        compare_answers(history, node, lines)
    return set(places)


def follow_past_damage(history, node):
    """A node that cannot get back what it has lost must keep a new follower waiting, rather than give it the children."""
    seen = set()
    with contextlib.suppress(*NO_ANSWER), node.open("/v1/admissions", timeout=1) as response:
        for id in (json.loads(line)["id"] for line in response):
            check("a follower sees parents first, even after damage", seen.issuperset(history.parents(id)), (node, id))
            seen.add(id)


def compare_answers(history, node, lines):
    ids = [line["id"] for line in lines]
    floor_ms, ascending = int((now() - history.life_s + 3) * 1000), sorted(ids)
    ranges = [sorted(max(floor_ms, stamp(id)) for id in random.choices(ids, k=2)) for _ in range(8)]
    for start, end in [(floor_ms, 1 << 62), *ranges]:
        first, last = (bisect.bisect_left(ascending, bound, key=stamp) for bound in (start, end))
        expected = digest(ascending[first:last])
        found = json.loads(node.whole(f"/v1/digest?from_ms={start}&to_ms={end}{node.partial()}"))
        check("digests agree with the listing", found == expected, node)

    place = random.randrange(len(lines))
    resumed, lasting = node.ids("&after=" + lines[place]["cursor"]), now() + 3
    got, expected = ([id for id in part if history.expiry(id) > lasting] for part in (resumed, ids[place + 1 :]))
    check("a cursor resumes exactly", got == expected, node)

    if history.ttl_s > 1000:
        check("a sample agrees with the listing", node.ids("&sample=7") == [id for id in ids if in_sample(id, 7)], node)
        check("the count agrees with the listing", node.json("/v1/status")["transactions"] == len(ids), node)


def in_sample(id, divisor):
    return int(id[-8:], 16) % divisor == 0
