"""H513: a running node's user reaches its limit of processes, as with `ulimit -u`, TasksMax= or a pod's limit of PIDs, and it aborts.

It must go on serving, linking and saving, and stop cleanly. Under any such limit, a start or a command works or gives an error.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import BINARY, ROOT, Node, is_listening, make, need, say, until

# The limit does not bind root. It counts all processes of a user, so this takes one that has none.
USER = 100_000 + os.getpid() % 50_000
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"] if os.geteuid() == 0 else []
ROOT.chmod(0o777)
PROGRAM = shutil.copy(BINARY, ROOT / "tidewire")


def program_under(limit: int) -> str:
    script = ROOT / f"under-{limit}"
    script.write_text(f'#!/bin/sh\nexec {" ".join(AS_USER)} prlimit --nproc={limit} --core=0 {PROGRAM} "$@"\n')
    script.chmod(0o755)
    return str(script)


def outlasts_the_limit() -> bool:
    node, peer = Node("node", program=program_under(10_000)).start(), Node("peer", listens=True).start()
    payment = node.accept([make()])[0]
    time.sleep(13)  # Tokio would end threads that have had no work for 10 s.
    subprocess.run([*AS_USER, "prlimit", f"--pid={node.process.pid}", "--nproc=1"], check=True)
    verdicts = [node.ask(path)[0] == 200 for path in ("/v1/digest", "/v1/admissions?follow=false&bodies=true")]
    verdicts.append(node.ask("/v1/admin/bans?target=192.0.2.1", method="PUT")[0] == 204)
    verdicts.append(node.ask(f"/v1/admin/pins?peer={peer.address}", method="PUT")[0] == 204)
    verdicts.append(node.ask("/v1/admin/pins?peer=localhost:1", method="PUT")[0] == 204)
    verdicts.append(until(lambda: peer.holds(payment)))
    verdicts.append(node.stop() == 0)
    say(verdicts, *node.log.read_text().splitlines()[-3:])
    return all(verdicts)


def status_of_a_start(limit: int) -> int:
    node = Node("node", program=program_under(limit))
    node.launch()
    need(until(lambda: node.process.poll() is not None or (is_listening(node.api) and node.is_ready())))
    return int(node.stop())


def status_of_a_command(limit: int, *words: str) -> int:
    return subprocess.run([program_under(limit), *words], input=b"paid", capture_output=True, timeout=60, check=False).returncode


has_outlasted = outlasts_the_limit()
say("starts:", starts := [status_of_a_start(limit) for limit in range(1, 14)])
target, source = Node("target", program=program_under(10_000)).start(), Node("source", program=program_under(10_000)).start()
source.accept([make()])
source.stop()
commands = [["status"], ["peers", "bans"], ["submit"], ["watch", "--no-follow"], ["import", str(source.folder)]]
threads = len(os.listdir(f"/proc/{target.process.pid}/task"))
statuses = {status_of_a_command(threads + spare, *it, "--api", target.api) for it in commands for spare in range(1, 5)}
say("commands:", statuses)
sys.exit(not (has_outlasted and {*starts} <= {0, 1} and statuses <= {0, 1, 3}))
