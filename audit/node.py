"""One real process: its life, its folder and its API."""

import contextlib
import http.client
import itertools
import json
import math
import mmap
import os
import struct
import subprocess

from record import Trial, check, log, now, sleep, until
from transactions import framed, id_of, make

PEER_PORT, API_PORT, PROXY_PORT = 27400, 27401, 27402
NO_ANSWER = (OSError, http.client.HTTPException)
STATUSES = {"accepted": [200], "busy": [503], "missing_parents": [409], "clock": [422], "invalid": [400, 413]}
STOP_S = 5 + 2  # To hand on what it holds, and then to close its files.
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("TIDEWIRE_")}

# Until when each node's clock has been wrong.
WRONG_CLOCKS = {}

processes = []
_numbers = itertools.count()


def launch(*arguments, environment=ENVIRONMENT, program=None, **options):
    """Starts the command. Whatever still runs at the end of the trial is killed."""
    process = subprocess.Popen([program or Trial.binary, *map(str, arguments)], env=environment, **options)
    processes.append(process)
    return process


def command(*arguments, input=b""):
    """Runs the command to its end, and gives its status, its output and its errors."""
    process = launch(*arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    output, errors = process.communicate(input, timeout=60)
    log("command", list(map(str, arguments)), process.returncode)
    return process.returncode, output, errors.decode()


def parse_lines(lines):
    return json.loads(b"[%s]" % b",".join(lines))  # Several times as fast as one by one.


def is_near_a_wrong_clock(asked_at, node=None):
    """Whether that node's, or else any node's, is wrong now or has been in the last 30 s."""
    return any(asked_at < until + 30 for number, until in list(WRONG_CLOCKS.items()) if node is None or node.number == number)


class Node:
    def __init__(self):
        self.number = next(_numbers)
        self.ip = f"{Trial.subnet}.{self.number + 1}"
        self.api = f"{self.ip}:{API_PORT}"
        self.folder = Trial.folder / str(self.number)
        self.flags, self.headers, self.process = [], {"Content-Type": "application/octet-stream"}, None
        with open(self.folder.with_suffix(".dials"), "w+b") as file:
            file.truncate(48)
            self.dials = mmap.mmap(file.fileno(), 48)
        self.doubts = []  # (when asked, when answered, what) for each `not_ready` from a run that had been ready.
        self.program = Trial.binary
        self.refuses_the_whole = False  # For good, which has been held against it. Its parts are still judged.
        self.afflict()

    def __repr__(self):
        return f"node {self.number}"

    # Its life.

    def start(self):
        self.started_at, self.ready_at, self.stopped_at = now(), math.inf, math.inf
        shim = {"LD_PRELOAD": str(Trial.shim), "AUDIT_DIALS": str(self.folder.with_suffix(".dials"))}
        shim["AUDIT_STALLS"] = str(self.folder.with_suffix(".stalls"))
        arguments = ["node", "--data-dir", self.folder, "--api", self.api, *self.flags]
        with open(self.folder.with_suffix(".log"), "a") as errors:
            pipes = {"stdin": subprocess.DEVNULL, "stderr": errors}
            self.process = launch(*arguments, environment=ENVIRONMENT | shim, program=self.program, **pipes)
        until(lambda: self.process.poll() is not None or self.status_of("/healthz") == 200, 20)
        assert self.process.poll() is None, f"{self} did not start: {self.said()}"
        log("started", self.number)
        return self

    def kill(self):
        check("no node exits by itself", self.process.poll() is None, self.said())
        self.process.kill()
        self.process.wait()
        log("killed", self.number)

    def stop(self):
        self.stopped_at = now()
        self.process.terminate()
        check("SIGTERM gives status 0", self.process.wait(20) == 0, self.said())
        check("a clean stop is over in time", now() - self.stopped_at < STOP_S, (self, now() - self.stopped_at))
        log("stopped", self.number)

    def is_stopping(self):
        return self.stopped_at <= now() < self.stopped_at + STOP_S

    def said(self):
        return self.folder.with_suffix(".log").read_text()

    def stalls(self):
        """From when until when its relay has stood still, by the shim's account."""
        path = self.folder.with_suffix(".stalls")
        return [tuple(map(float, line.split())) for line in path.read_text().splitlines()] if path.exists() else []

    def afflict(self, clock_ahead_s=0, disk_is_full=False, reads_fail=False, relay_stalls=False, cache_lost_at=0):
        """Sets the dials of shim.c. With `cache_lost_at`, only files that have been written since then can be read."""
        dials = clock_ahead_s, disk_is_full, reads_fail, Trial.plant == "short-sync", relay_stalls, int(cache_lost_at)
        if clock_ahead_s or WRONG_CLOCKS.get(self.number) == math.inf:
            WRONG_CLOCKS[self.number] = math.inf if clock_ahead_s else now()
        self.dials[:] = struct.pack("6q", *dials)
        log("afflicted", self.number, *dials)

    # Its folder.

    def files(self):
        return sorted(path for path in self.folder.rglob("*") if path.is_file())

    def size(self):
        total = 0
        for path in self.files():
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def lose_power(self):
        """Cuts each file of a dead node back to what had been synced."""
        for path in self.files():
            synced = int(os.getxattr(path, "user.synced")) if "user.synced" in os.listxattr(path) else 0
            if synced < path.stat().st_size:  # A loss of power does not make a whole file seem new.
                os.truncate(path, synced)

    def spoil(self, *bodies):
        """Flips one bit of each."""
        flipped = 0
        for path in self.files():
            content = path.read_bytes()
            with open(path, "r+b") as file:
                for offset in filter(lambda offset: offset >= 0, (content.find(body[-32:]) for body in bodies)):
                    flipped += os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)
        assert flipped >= len(bodies), "found nothing to damage"

    # Its API.

    def open(self, path, body=None, timeout=14, method=None, headers={}):
        connection = http.client.HTTPConnection(self.ip, API_PORT, timeout=timeout)
        method = method or ("GET" if body is None else "POST")
        if path.startswith(("/v1/admin/", "/v1/imports")) and (own := self.folder / "admin-token").exists():
            headers = {"Authorization": f"Bearer {own.read_text().strip()}"} | headers
        connection.request(method, path, body, self.headers | headers | {"Connection": "close"})
        return connection.getresponse()

    def change(self, method, path):
        with self.open(path, method=method) as response:
            log("change", self.number, method, path, response.status)
            return response.status

    def request(self, path, body=None, timeout=14):
        asked_at = now()
        with self.open(path, body, timeout) as response:
            status, answer = response.status, response.read()
        if status == 503 and path != "/readyz" and b'"not_ready"' in answer and self.ready_at < asked_at:
            self.doubts.append((asked_at, now(), path))
        return status, answer

    def status_of(self, path):
        with contextlib.suppress(*NO_ANSWER):
            return self.request(path, timeout=2)[0]

    def is_ready(self):
        process, is_ready = self.process, self.status_of("/readyz") == 200
        if is_ready and process.poll() is None:
            self.ready_at = min(self.ready_at, now())
        return is_ready

    def code_of(self, path):
        """The code of a failure, or else the status."""
        status, body = self.request(path)
        return json.loads(body)["code"] if status != 200 else status

    def json(self, path):
        return json.loads(self.request(path)[1])

    def submit(self, body, query=""):
        with self.open("/v1/transactions" + query, body) as response:
            status, headers, answer = response.status, response.headers, json.load(response)
        log("answer", self.number, id_of(body), answer)
        is_problem = headers["Content-Type"] == "application/problem+json" and answer.get("detail")
        is_proper = status in STATUSES.get(answer.get("code"), []) and (status == 200 or is_problem)
        check("answers have the documented form", is_proper and (status != 503 or headers["Retry-After"]), answer)
        return answer

    def submit_batch(self, bodies):
        status, reply = self.request("/v1/batches", framed(bodies))
        answers = json.loads(reply)["results"] if status == 200 else [json.loads(reply)] * len(bodies)
        check("answers have the documented form", len(answers) == len(bodies), reply)
        log("answers", self.number, [(id_of(body), it["code"], it.get("detail")) for body, it in zip(bodies, answers)])
        return answers

    def fill(self, count):
        bodies = [make() for _ in range(count)]
        assert all(answer["code"] == "accepted" for answer in self.submit_batch(bodies))
        return bodies

    def partial(self):
        """Once a node has been ready, it must answer without this."""
        return "&partial=true" * (self.ready_at == math.inf or self.refuses_the_whole)

    def whole(self, path):
        """The body of an answer that a node refuses while it has to catch up. That may take as long as a heal."""
        deadline = now() + 35
        while (answer := self.request(path))[0] == 503 and b"not_ready" in answer[1] and now() < deadline:
            sleep(0.1)
        return answer[1]

    def listing(self, query=""):
        return parse_lines(self.whole(f"/v1/admissions?follow=false{self.partial()}{query}").splitlines())

    def ids(self, query=""):
        return [line["id"] for line in self.listing(query)]

    def serves(self, body):
        """It must list it first. A GET would fetch it from a peer, and so hide that neither the flood nor the repair has."""
        id = id_of(body)
        status, lines = self.request(f"/v1/admissions?follow=false&partial=true&sample={int(id[-8:], 16) or 1}")
        return (status != 200 or id.encode() in lines) and self.request("/v1/transactions/" + id) == (200, body)
