"""`tidewire submit` and `tidewire watch`, as a shell script would use them. They are judged, and not trusted."""

import base64
import json
import math
import os
import subprocess

from history import DELIVERY_S
from node import launch
from record import Trial, check, log, now, sleep, spawn
from transactions import id_of, stamp, wrap


class Submitter:
    """Writes a hundred payments a second to one `submit`."""

    def __init__(self, history, nodes, flags):
        self.history, self.nodes, self.payloads, self.ids, self.is_writing = history, nodes, [], [], True
        for node in nodes:
            node.has_other_clients = True
        with open(Trial.folder / "submit.log", "w") as errors:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": errors}
            self.process = launch("submit", "--format=hex", *(f"--api={node.api}" for node in nodes), *flags, **pipes)
        self.threads = [spawn(self.write), spawn(self.read)]

    def write(self):
        with self.process.stdin as lines:
            while self.is_writing:
                self.payloads.append(os.urandom(200))
                lines.write(self.payloads[-1].hex().encode() + b"\n")
                lines.flush()
                sleep(0.01)

    def read(self):
        for number, line in enumerate(self.process.stdout):
            id = line.decode().strip()
            log("submit", number, id)
            if check("submit sees each payment through while a node is up", id != "-", f"line {number + 1}"):
                body = wrap(self.payloads[number], stamp(id))
                check("submit answers each line with its own ID", id_of(body) == id, f"line {number + 1}")
                # No other envelope is noted as sent, so a payment that was wrapped twice will be found out.
                self.history.send(body)
                self.history.accepted[id] = now(), set(self.nodes)
                self.ids.append(id)

    def finish(self):
        self.is_writing = False
        for thread in self.threads:
            thread.join()
        outcome = self.process.wait(), len(self.ids)
        check("submit answers every line and ends with 0", outcome == (0, len(self.payloads)), outcome)


class Ledger:
    """Books what `watch` prints. After a crash it resumes at the position of the last line that it booked."""

    def __init__(self, history, nodes, flags):
        self.history, self.nodes, self.flags = history, nodes, flags
        self.booked, self.sources, self.resumption = {}, set(), []
        self.start()

    def start(self):
        apis = [f"--api={node.api}" for node in self.nodes]
        with open(Trial.folder / "watch.log", "a") as errors:
            pipes = {"stdout": subprocess.PIPE, "stderr": errors}
            self.process = launch("watch", "--json", *apis, *self.flags, *self.resumption, **pipes)
        self.thread = spawn(self.read)

    def read(self):
        printed = set()
        for number, text in enumerate(self.process.stdout):
            if not text.endswith(b"\n") or (Trial.plant == "skipped-line" and number == 500):
                continue
            line = json.loads(text)
            id, body = line["id"], wrap(base64.b64decode(line["payload"]), line["created_ms"], line["parents"])
            log("watch", id, line["position"])
            check("watch prints what was sent", id_of(body) == id, line)
            check("watch prints parents first", all(parent in self.booked for parent in line["parents"]), id)
            check("one watch prints nothing twice", id not in printed, id)
            printed.add(id)
            self.booked.setdefault(id, now())
            self.sources.add(line["position"].rpartition("@")[2])
            self.resumption = ["--after", line["position"]]

    def kill(self):
        check("watch outlasts its nodes", self.process.poll() is None, self.process.poll())
        self.process.kill()
        self.thread.join()

    def crash(self):
        self.kill()
        self.start()

    def finish(self):
        self.kill()
        check("watch really changed nodes", len(self.sources) > 1, self.sources)
        for id, (accepted_at, origins) in self.history.owed().items():
            deadline = self.history.excused_until({*origins, *self.nodes}, accepted_at) or 0
            lateness = self.booked.get(id, math.inf) - max(deadline, accepted_at + DELIVERY_S)
            if check("watch skips nothing", id in self.booked, id):
                check("watch is as prompt as delivery must be", lateness <= 0, (id, lateness))
