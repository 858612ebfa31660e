"""H2070: A node at its limit of threads (`ulimit -u`, TasksMax=, a pod's PIDs) dies when a client sends a payment again.

Just after a surge, a connection is on a helper. The store's writer carries its task on, and the repeat is read back.
`runtime_thread::home()` knows a helper's parent only on the helper's own thread, so on the writer it gives the helper's runtime.
That has no reader, cannot start one, and Tokio panics. In the control the batch has no repeat.
"""

import http.client
import multiprocessing
import os
import pathlib
import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, framed, make, need, say, until

# The limit does not bind root. It counts all processes of a user, so this takes one that has none.
USER = 100_000 + os.getpid() % 50_000
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"] if os.geteuid() == 0 else []
ROOT.chmod(0o777)
(script := ROOT / "as-user").write_text(
    f'#!/bin/sh\nexec {" ".join(AS_USER)} prlimit --core=0 {shutil.copy(BINARY, ROOT / "tidewire")} "$@"\n'
)
script.chmod(0o755)
node = Node("node", program=str(script)).start()


def post(client: http.client.HTTPConnection, transactions: list[bytes]) -> bytes:
    client.request("POST", "/v1/batches", framed(transactions))
    return client.getresponse().read()


def surge() -> None:
    client, batch = http.client.HTTPConnection(node.api), [b"\x09" * 12] * 1000
    while is_surging.wait():
        post(client, batch)


def helpers() -> int:
    return [it.read_text() for it in pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/comm")].count("api-helper\n")


is_surging, payer = multiprocessing.Event(), http.client.HTTPConnection(node.api)
for _ in range(3):
    multiprocessing.Process(target=surge, daemon=True).start()
earlier = node.accept([make()])
is_surging.set()
need(until(lambda: helpers() >= 2, 60), "the load has started no helpers")
subprocess.run([*AS_USER, "prlimit", f"--pid={node.process.pid}", "--nproc=1"], check=True)
is_surging.clear()
time.sleep(0.2)
try:
    for _ in range(10):
        need(post(payer, [make(), *([make()] if CONTROL else earlier)]).count(b'"accepted"') == 2)
except (OSError, http.client.HTTPException) as error:
    say("no answer:", repr(error))
for child in multiprocessing.active_children():
    child.kill()
status, log = node.stop(), node.log.read_text()
say("it has ended with", status, "after:", log.splitlines()[-1][:250])
sys.exit(status != 0)
