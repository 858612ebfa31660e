"""Runs a package's gateway against real nodes while one dies for good. Its arguments are the gateway's command."""

import contextlib
import http.server
import itertools
import json
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import ROOT, Node, Proxy, id_of, need, say, spawn, until

COUNT, RATE = 12_000, 2_000
TOKEN = "the-token-of-a-customer"
_outputs = (ROOT / f"output-{number}" for number in itertools.count())


def gateway(role: str, nodes: list[Node], *arguments: int) -> tuple[subprocess.Popen[bytes], Path]:
    output = next(_outputs)
    with output.open("w") as file:
        return spawn(*sys.argv[1:], role, ",".join(it.api for it in nodes), *arguments, stdout=file), output


def check(is_kept: bool, promise: str) -> None:
    say("kept:" if is_kept else "BROKEN:", promise)
    if not is_kept:
        sys.exit(1)


def what_is_reported_as_relayed_outlives_its_node() -> None:
    seed = Node("seed", listens=True).start()
    routes = [seed.address]
    line = Proxy(lambda: routes[0] if routes else None)
    # With one link, through a proxy, it can be cut off before it dies.
    doomed, spare = Node("doomed", line, "--no-discovery").start(), Node("spare", seed).start()
    need(until(lambda: doomed.is_ready() and spare.is_ready()))
    shards = [gateway("follow", [doomed, seed], shard, 2)[1] for shard in range(2)]
    payer, reported = gateway("relayed", [doomed, spare], COUNT, RATE)
    need(until(lambda: seed.status()["transactions"] >= COUNT // 4))
    routes.clear()
    line.close()
    time.sleep(1)
    need(until(lambda: doomed.status()["unbroadcast"] > 0), "the node has nothing to die with")
    doomed.kill()

    check(payer.wait(90) == 0, "every payment is reported as relayed")
    ids = sorted(reported.read_text().split())
    check(until(lambda: seed.status()["transactions"] == len(ids) == COUNT), "the survivors hold as many")

    def followed() -> list[list[str]]:
        return sorted(row.split() for shard in shards for row in shard.read_text().splitlines())

    check(until(lambda: [row[0] for row in followed()] == ids, step=0.5), "two shards give each of them once")
    check(len({row[1] for row in followed()}) == COUNT, "no payment is doubled")


def chains_that_died_with_their_node_are_sent_again() -> None:
    doomed, stranger = Node("doomed").start(), Node("stranger").start()
    payer, reported = gateway("accepted", [doomed, stranger], COUNT // 2, RATE)
    need(until(lambda: doomed.status()["transactions"] >= COUNT // 5))
    doomed.kill()
    check(payer.wait(90) == 0, "the chains go on at a node that had none of them")
    check(all(map(stranger.holds, reported.read_text().split()[1:10:2])), "it holds their first links")


class BreaksAStream(Proxy):
    """Holds answers up, so that a backlog gathers. It breaks everything off once a stream has carried a megabyte."""

    streamed = 0

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_stream = False
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 20)) and self.streamed < 1 << 20:
                is_stream |= data.startswith(b"POST /v1/submissions")
                self.streamed += len(data) * is_stream
                time.sleep(0.05 * (b'"accepted"' in data))
                sink.sendall(data)
        self.close([source, sink])


def chains_that_ran_ahead_on_a_stream_resume_at_another_node() -> None:
    first, stranger = Node("first").start(), Node("second").start()
    line = BreaksAStream(lambda: first.api)
    command = [*sys.argv[1:], "accepted", f"{line.address},{stranger.api}", "20000", "1000000"]
    payer = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    check(line.streamed >= 1 << 20, "a backlog goes on a stream")
    ids = payer.stdout.split()
    check(payer.returncode == 0 and len(set(ids)) == 20_000, f"all get through when that breaks {payer.stderr}")
    listings = [it.ask("/v1/admissions?follow=false&partial=true")[1] for it in (first, stranger)]
    held = [{json.loads(row)["id"] for row in it.splitlines()} for it in listings]
    check(held[0] | held[1] == set(ids) and held[1] >= set(ids[1::2]), "none is doubled, and the chains are whole")


def a_wrong_token_is_rejected_at_once() -> None:
    (ROOT / "token").write_text("a-token-that-the-gateway-lacks")
    node = Node("private", "--api-token-file", ROOT / "token").start()
    for role in ("relayed", "follow"):
        command = [*sys.argv[1:], role, node.api, "1", "2"]
        errors = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False).stderr
        check("Rejected: " in errors and "401" in errors, f"`{role}` without the token is rejected")


def node_with_a_customer(setting: str) -> Node:
    (ROOT / "customers").write_text(f'[shop]\ntoken = "{TOKEN}"\n{setting}\n')
    return Node("shared", "--customers-file", ROOT / "customers").start()


def as_a_customer(role: str, node: Node, *arguments: int) -> subprocess.CompletedProcess[str]:
    command, environment = [*sys.argv[1:], role, node.api, *map(str, arguments)], {**os.environ, "TOKEN": TOKEN}
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=90, check=False)


def what_may_have_been_sent_before_is_not_rejected_for_a_token() -> None:
    node, payment = node_with_a_customer('scopes = ["read"]'), "a payment that its token may not submit"
    check("Rejected: " in as_a_customer("accepted", node, 1, RATE).stderr, f"{payment} is rejected if it is new")
    check("Unconfirmed: " in as_a_customer("again", node).stderr, f"{payment} is unconfirmed if it was saved")


class LosesItsToken(http.server.BaseHTTPRequestHandler):
    """Relays a parent. It accepts the next payment without a receipt, lacks that parent for its child, and then says 401."""

    parent = ""
    has_accepted = False

    def do_GET(self) -> None:
        clock = {"time_ms": int(time.time() * 1000), "clock_ahead_ms": 0, "max_clock_error_ms": 120_000}
        self.answer(200, {**clock, "caught_up": True, "busy": None})

    def do_POST(self) -> None:
        batch = self.rfile.read(int(self.headers["Content-Length"]))
        if not self.parent:
            LosesItsToken.parent = id_of(batch[4:])
            time.sleep(2)
            self.answer(200, {"results": [{"code": "accepted", "relayed": True}]})
        elif not self.has_accepted:
            LosesItsToken.has_accepted = True
            orphan = {"code": "missing_parents", "missing": [self.parent]}
            self.answer(200, {"results": [{"code": "accepted", "relayed": False}, orphan]})
        else:
            self.answer(401, {"detail": "the token is wrong"})

    def answer(self, status: int, document: object) -> None:
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


def a_refusal_of_ancestors_rejects_nothing_that_was_accepted() -> None:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), LosesItsToken)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    command = [*sys.argv[1:], "three", f"127.0.0.1:{server.server_port}"]
    errors = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False).stderr
    need(LosesItsToken.has_accepted, errors)
    check("Unconfirmed: " in errors, "what was accepted before a token went is unconfirmed")


def a_backlog_goes_at_the_customers_limit() -> None:
    node, began = node_with_a_customer("transactions-per-second = 50"), time.monotonic()
    check(as_a_customer("accepted", node, 500, RATE).returncode == 0, "ten seconds' worth gets through")
    check(time.monotonic() - began < 30, "the rests do not grow meanwhile")


what_is_reported_as_relayed_outlives_its_node()
chains_that_died_with_their_node_are_sent_again()
chains_that_ran_ahead_on_a_stream_resume_at_another_node()
a_wrong_token_is_rejected_at_once()
what_may_have_been_sent_before_is_not_rejected_for_a_token()
a_refusal_of_ancestors_rejects_nothing_that_was_accepted()
a_backlog_goes_at_the_customers_limit()
