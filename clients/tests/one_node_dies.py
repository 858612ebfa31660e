"""Runs a package's gateway against real nodes while one dies for good. Its arguments are the gateway's command."""

import itertools
import subprocess
import sys
import time
from pathlib import Path

from harness import ROOT, Node, Proxy, need, say, spawn, until

COUNT, RATE = 12_000, 2_000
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


def a_wrong_token_is_rejected_at_once() -> None:
    (ROOT / "token").write_text("a-token-that-the-gateway-lacks")
    node = Node("private", "--api-token-file", ROOT / "token").start()
    for role in ("relayed", "follow"):
        command = [*sys.argv[1:], role, node.api, "1", "2"]
        errors = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False).stderr
        check("Rejected: " in errors and "401" in errors, f"`{role}` without the token is rejected")


what_is_reported_as_relayed_outlives_its_node()
chains_that_died_with_their_node_are_sent_again()
a_wrong_token_is_rejected_at_once()
