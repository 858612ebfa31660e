"""All. A node of each earlier release is stopped or killed under load. This release must open its folder whole, with no peer to help.

Its first starts are killed. Then it must list every OK with its bytes and parents first, honour the old cursor, and fill a new peer.
It needs $TIDEWIRE_0_1_0, $TIDEWIRE_0_1_1, $TIDEWIRE_0_2_0 and $TIDEWIRE_0_2_1.
"""

import base64
import hashlib
import json
import os
import signal
import subprocess
import sys
import threading
import time

from harness import BINARY, Node, id_of, make, need, say, until


def listing(node: Node, query: str = "") -> list[dict[str, str]]:
    status, lines = node.ask(f"/v1/admissions?follow=false&partial=true&bodies=true{query}")
    need(status == 200, lines)
    return [it for it in map(json.loads, lines.splitlines()) if "id" in it]


def chain(length: int) -> list[bytes]:
    payments = [make(size=2000)]
    while len(payments) < length:
        payments.append(make(payments[-2:], size=2000))
    return payments


def opens_whole(release: str, how: signal.Signals) -> bool:
    old = os.environ[f"TIDEWIRE_{release}"]
    peer = Node("peer", listens=True, program=old).start()
    node = Node(release, program=old).start(peer)
    need(until(node.is_ready))
    oks = peer.accept(chain(3000)) + node.accept(chain(3000))
    need(until(lambda: node.status()["transactions"] == len(oks)), "the payments did not spread")
    before = listing(node)
    peer.stop()

    def pay() -> None:
        while node.process.poll() is None:
            oks.extend(node.accepted(chain(100)))

    (payer := threading.Thread(target=pay)).start()
    need(until(lambda: len(oks) > 10_000), "it accepts too little")
    node.kill(how)
    payer.join()

    node.program = BINARY
    for seconds in (0.005, 0.01, 0.02, 0.04, 0.08):
        node.launch()
        time.sleep(seconds)
        node.kill()
    lines = listing(node.start())
    held = {it["id"]: base64.b64decode(it["body"]) for it in lines}
    places = {id: at for at, id in enumerate(held)}
    parents = [(id, raw[10 + 40 * at : 50 + 40 * at].hex()) for id, raw in held.items() for at in range(raw[9])]
    resumed = listing(node, f"&after={before[4000]['cursor']}")
    node.stop()
    verified = subprocess.run([BINARY, "verify", "--data-dir", node.folder], check=False, capture_output=True)

    heir = Node("heir", listens=True).start()
    node.start(heir)
    digest = hashlib.sha256(bytes.fromhex("".join(sorted(held)))).hexdigest()
    promises = {
        "every OK is held": all(held.get(id_of(it)) == it for it in oks),
        "each is listed once, under its ID": len(lines) == len(held) and all(id_of(raw) == id for id, raw in held.items()),
        "parents come first": all(places.get(parent, len(places)) < places[id] for id, parent in parents),
        "the old cursor goes on where it was": [it["id"] for it in resumed] == list(held)[4001:],
        "it has no damage": verified.returncode == 0,
        "it and a new peer give its digest": until(lambda: {it.json("/v1/digest").get("sha256") for it in (node, heir)} == {digest}, 60),
    }
    node.kill()
    heir.kill()
    broken = [promise for promise, is_kept in promises.items() if not is_kept]
    say(release, how.name, f"{len(oks)} OKs in {len(node.segments())} segments", *(f"BROKEN: {it}" for it in broken))
    return not broken


releases = ("0_1_0", "0_1_1", "0_2_0", "0_2_1")
verdicts = [opens_whole(release, how) for release in releases for how in (signal.SIGTERM, signal.SIGKILL)]
sys.exit(not all(verdicts))
