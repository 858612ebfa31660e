"""L87: OP7, OP9: `import` exits 0 only when everything is synced at the node, since the runbook then removes the source.

A busy node is killed, which leaves a harmless torn end in its newest segment. It is retired as the runbook says. A second into
the import, one sector of that segment stops answering. With --outage, the whole disk does. --control has no fault.
"""

import http.client
import json
import os
import struct
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Gateway, Node, compile_library, id_of, make, need, say

source, successor = Node("source").start(), Node("successor").start()
payments = source.accept([make() for _ in range(40_000)])
wallet = http.client.HTTPConnection(source.api)
for _ in range(300):
    payments.append(make())
    wallet.request("POST", "/v1/transactions", payments[-1], {"Content-Type": "application/octet-stream"})
    need(json.load(wallet.getresponse())["code"] == "accepted", "a payment was not accepted")
source.kill()
verdict = subprocess.run([BINARY, "verify", "--data-dir", source.folder], capture_output=True, text=True, check=False)
say("verify:", verdict.stdout.strip())
need(verdict.returncode == 0, "the folder is not sound")

fault, segment, gate = ROOT / "fault", source.segments()[-1], threading.Lock()
shim = "failing_reads" if "--outage" in sys.argv else "bad_sector"
seen: list[str] = []


def on_request(line: str) -> None:
    """The successor takes a second over its first batch, and by then the disk has begun to fail."""
    with gate:
        if "/v1/imports" in line and "lacking" not in line and not seen:
            seen.append(line)
            time.sleep(1)
            if not CONTROL:
                fault.write_bytes(struct.pack("qq", segment.stat().st_ino, segment.stat().st_size * 3 // 4 // 4096 * 4096))


environment = {**os.environ, "LD_PRELOAD": compile_library(shim), "BAD_SECTOR": str(fault), "OUTAGE": str(fault)}
command = [BINARY, "import", source.folder, "--api", Gateway(successor, on_request).api]
command += ["--admin-token-file", successor.folder / "admin-token"]
outcome = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=150, check=False)
say(f"import exits with {outcome.returncode}: {outcome.stdout.strip()}")
need(not CONTROL or outcome.returncode == 0, "the control's import failed")

lines = successor.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()
lost = set(map(id_of, payments)) - {json.loads(it).get("id") for it in lines}
print(f"exit status {outcome.returncode}; accepted payments that the successor lacks: {len(lost)} of {len(payments)}")
sys.exit(1 if outcome.returncode == 0 and lost else 0)
