"""All. A gateway in each language keeps a stream busy while its node fails. What it is told is held against what that node ends up with.

The node is alone, so no peer can hide a loss. Each fault waits until a stream is carrying payments.
"""

import base64
import collections
import contextlib
import json
import signal
import socket
import sys
import time
from collections.abc import Callable

import packages
from harness import ROOT, Node, Proxy, need, say, until

TOKEN = "the-token-of-the-gateway"
# They pay until the file exists. Every second payment extends one of five chains, which begins anew after a failure.
SOURCES = {
    "python": """
import os, sys, time, tidewire
_, address, token, patience, end = sys.argv
submitter, tips, number = tidewire.Submitter([tidewire.Node(address, token)], until="accepted", patience=int(patience)), {}, 0
def report(number, it):
    os.write(1, f"{number} {it.id} {type(it.exception()).__name__ if it.exception() else 'ok'}\\n".encode())
    if it.exception():
        tips.pop(number % 10, None)
while not os.path.exists(end):
    for number in range(number + 1, number + 21):
        tip = tips.get(number % 10) if number % 2 else None
        tips[number % 10] = it = submitter.submit(str(number).encode().ljust(900), [tip.id] if tip else [])
        it.add_done_callback(lambda it, number=number: report(number, it))
    time.sleep(0.01)
submitter.close()
print(number, "-", "last")
""",
    "typescript": """
import { existsSync } from "node:fs";
import { Node, Submitter } from "tidewire";
const [address, token, patience, end] = process.argv.slice(2), tips = {};
const submitter = new Submitter([new Node(address, token)], { until: "accepted", patienceMs: 1000 * patience });
let count = 0;
while (!existsSync(end)) {
  for (let turn = 0; turn < 20; turn++) {
    const number = ++count, tip = number % 2 ? tips[number % 10] : undefined;
    const it = (tips[number % 10] = await submitter.submit(Buffer.from(`${number}`.padEnd(900)), tip ? [tip.id] : []));
    it.result.then(() => "ok", (error) => (delete tips[number % 10], error.name)).then((outcome) => console.log(number, it.id, outcome));
  }
  await new Promise((resolve) => setTimeout(resolve, 10));
}
console.log(count, "-", "last");
""",
}


class Line(Proxy):
    """Answers take 20 ms, so that batches overlap."""

    streamed = 0

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_stream = False
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                is_stream |= data.startswith(b"POST /v1/submissions")
                self.streamed += len(data) * is_stream
                time.sleep(0.02 * (b'"code"' in data))
                sink.sendall(data)
        self.close([source, sink])


class Trial:
    def __init__(self, language: str, patience_s: int, *flags: str) -> None:
        self.language, self.customers, self.end = language, ROOT / "customers", ROOT / f"end-{time.time()}"
        self.customers.write_text(f'[gateway]\ntoken = "{TOKEN}"\n')
        self.node = Node(language, *flags).start("--customers-file", self.customers)
        self.line = Line(lambda: self.node.api)
        self.process, self.lines = packages.start(language, SOURCES, self.line.address, TOKEN, patience_s, self.end)

    def amid_a_stream(self, fault: Callable[[], object]) -> None:
        before = self.line.streamed
        need(until(lambda: self.line.streamed > before + 500_000, 90), f"{self.language} uses no stream")
        fault()

    def restart(self, how: signal.Signals) -> None:
        self.node.kill(how)
        self.node.start("--customers-file", self.customers)

    def pause(self, seconds: float) -> None:
        self.node.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.node.process.send_signal(signal.SIGCONT)

    def change_customer(self, lines: str, seconds: float) -> None:
        for text in (lines, f'token = "{TOKEN}"'):
            self.customers.write_text(f"[gateway]\n{text}\n")
            self.node.process.send_signal(signal.SIGHUP)
            time.sleep(seconds * (text is lines))

    def is_right(self, name: str, expected: set[str]) -> bool:
        self.end.touch()
        need(until(lambda: self.process.poll() is not None, 60), f"{self.language} does not end")
        self.node.kill()
        listing = self.node.start().ask("/v1/admissions?follow=false&bodies=true")[1]
        bodies = {it["id"]: base64.b64decode(it["body"]) for it in map(json.loads, listing.splitlines())}
        self.node.kill()
        held, rows = {id: raw[10 + 40 * raw[9] :].decode().strip() for id, raw in bodies.items()}, self.lines()
        (count,), rows = [int(it[0]) for it in rows if it[2] == "last"], [it for it in rows if it[2] != "last"]
        outcomes = collections.Counter(outcome for _, _, outcome in rows)
        promises = {
            "each call ends once": sorted(int(it[0]) for it in rows) == list(range(1, count + 1)),
            "what is confirmed is held": all(held.get(id) == number for number, id, it in rows if it == "ok"),
            "what is rejected is not": not any(id in held for _, id, it in rows if it == "Rejected"),
            "nothing is paid twice": len(set(held.values())) == len(held),
            f"the outcomes are {sorted(expected)}": set(outcomes) == expected,
        }
        broken = [promise for promise, is_kept in promises.items() if not is_kept]
        say(self.language, name, dict(outcomes), f"{self.line.streamed >> 20} MiB on streams", *(f"BROKEN: {it}" for it in broken))
        return not broken


def passing_faults(language: str) -> bool:
    trial = Trial(language, 60)
    for how in [signal.SIGKILL, signal.SIGTERM] * 3:
        trial.amid_a_stream(lambda how=how: trial.restart(how))  # type: ignore[misc]
    trial.amid_a_stream(trial.line.close)
    trial.amid_a_stream(lambda: trial.pause(2))
    trial.amid_a_stream(lambda: trial.pause(25))
    trial.amid_a_stream(lambda: trial.change_customer(f'token = "{TOKEN}"\ntransactions-per-second = 300', 4))
    trial.amid_a_stream(lambda: None)
    return trial.is_right("through kills, stops, pauses and a limit:", {"ok"})


def refused_token(language: str) -> bool:
    trial = Trial(language, 60)
    for seconds in (0.3, 0.001, 0.01, 0.03, 0.1) * 2:
        trial.amid_a_stream(lambda seconds=seconds: trial.change_customer(f'token = "not-{TOKEN}"', seconds))  # type: ignore[misc]
    return trial.is_right("with a token that comes and goes:", {"ok", "Rejected"})


def full_pool(language: str) -> bool:
    trial = Trial(language, 2, "--max-pool-size", "16MiB")
    need(until(lambda: any(it[2] != "ok" for it in trial.lines()), 90, 0.5), "the pool does not fill")
    return trial.is_right("into a pool that fills:", {"ok", "Unconfirmed"})


verdicts = [trial(it) for it in packages.languages() for trial in (passing_faults, refused_token, full_pool)]
sys.exit(not all(verdicts))
