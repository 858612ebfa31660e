"""W92: an import takes any unexpired stamp, waits for no expired parent, spreads, and is for the operator alone.

The command counts what has expired and still exits with 0. It does not if only the node's clock or `ttl` says so,
if the node refuses anything, or if one uses the folder.
"""

import json
import shutil
import time
from pathlib import Path

from harness import ROOT, Node, framed, make, need, now, say, until
from importing import holds_just, run_import, stopped_node_with

HOUR_MS = 3_600_000
TOKEN = ROOT / "token"
TOKEN.write_text("correct-horse-battery-staple\n")


def codes(node: Node, path: str, batch: list[bytes]) -> list[str]:
    return [it["code"] for it in node.json(path, framed(batch))["results"]]


def stamps_and_parents() -> bool:
    listener = Node("listener", listens=True).start()
    dialler = Node("dialler", listener).start()
    until(dialler.is_ready)
    expired, ahead = make(created=now() - 3 * HOUR_MS), make(created=now() + 3 * HOUR_MS)
    old = make([expired], created=now() - 3 * HOUR_MS // 2)
    child, orphan = make([old]), make([make()])
    as_client = codes(dialler, "/v1/batches", [old])
    began = time.time()
    answers = codes(dialler, "/v1/imports?wait_for_parents=false", [child, old, expired, ahead, orphan])
    say(as_client, answers)
    is_right = answers == ["accepted", "accepted", "clock", "clock", "missing_parents"] and time.time() - began < 3
    return is_right and "accepted" not in as_client and until(lambda: listener.holds(child) and listener.holds(old))


def operator_only() -> bool:
    node, payments = Node("guarded", "--admin-token-file", TOKEN).start(), [make()]
    source = stopped_node_with(payments)
    refusals = [node.ask(path, framed(payments)) for path in ("/v1/imports", "/v1/imports/lacking")]
    is_refused = all(status == 403 and json.loads(body)["code"] == "forbidden" for status, body in refusals)
    is_refused &= run_import(source.folder, node)[0] == 1 and holds_just(node, [])
    return is_refused and run_import(source.folder, node, "--admin-token-file", TOKEN)[0] == 0 and holds_just(node, payments)


def expired_is_counted() -> bool:
    brief = ("--ttl", "60s", "--max-clock-error", "5s")
    source, node = Node("source", *brief).start(), Node("node", *brief).start()
    old, living = make(created=now() - 61_000), make()
    need(codes(source, "/v1/imports", [old, living]) == ["accepted"] * 2, "the source did not take them")
    source.kill()
    time.sleep(5)
    status, output = run_import(source.folder, node)
    return status == 0 and "Imported: 1. There already: 0. Expired: 1." in output and holds_just(node, [living])


def living_is_not_counted_as_expired() -> bool:
    source = stopped_node_with([make(created=now() - 100_000)])
    without_label = shutil.ignore_patterns("*.label")
    nodes = [Node("brief", "--ttl", "60s", "--max-clock-error", "5s")]
    nodes += [Node("wrong").set_clock_error(hours * HOUR_MS) for hours in (-3, 3)]
    outcomes = [run_import(source.folder, it.start()) for it in nodes]
    outcomes.append(run_import(Path(shutil.copytree(source.pool, ROOT / "bare", ignore=without_label)), nodes[0]))
    return all(status == 1 and "refuses 1" in output for status, output in outcomes)


def wrong_paths() -> bool:
    node = Node("running").start()
    (ROOT / "empty").mkdir()
    outcomes = [run_import(path, node) for path in (node.folder, ROOT / "empty", ROOT / "nowhere", TOKEN)]
    return [status for status, _ in outcomes] == [1, 1, 1, 3] and "running node" in outcomes[0][1]


verdicts = [stamps_and_parents(), operator_only(), expired_is_counted(), living_is_not_counted_as_expired(), wrong_paths()]
say(verdicts)
raise SystemExit(0 if all(verdicts) else 1)
