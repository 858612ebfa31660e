"""L87: OP7, OP9: `tidewire import` exits with 0 though it could not read some payments, and the runbook then removes their only copy.

A busy node is killed, which leaves a harmless torn end on its newest segment. During the import one sector of that file goes bad.
With --control the node is stopped cleanly, and the same fault gives status 3.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, compile_library, make, need, say

library = compile_library("fading_sector")

for attempt in range(5):
    source = Node("source").start()
    payments = source.accept([make() for _ in range(30_000)])
    for _ in range(300):
        payments.append(make())
        source.pay(payments[-1])
    source.stop() if CONTROL else source.kill()
    verified = subprocess.run([BINARY, "verify", "--data-dir", source.folder], capture_output=True, text=True, check=False)
    need(verified.returncode == 0, verified.stdout)
    if CONTROL or "unfinished write" in verified.stdout + verified.stderr:
        break
else:
    need(False, "no kill has left a torn end")

segment = source.segments()[-1]
offset = segment.read_bytes().index(payments[25_000]) // 4096 * 4096
fault = {"FADING_INODE": str(segment.stat().st_ino), "FADING_OFFSET": str(offset), "FADING_READS": "1", "LD_PRELOAD": library}
successor = Node("successor").start()
command = [BINARY, "import", source.folder, "--api", successor.api]
imported = subprocess.run(command, env={**os.environ, **fault}, capture_output=True, text=True, check=False)
say(f"status {imported.returncode}:", (imported.stderr + imported.stdout).strip())
lacking = [it for it in payments[24_950:25_050] if successor.get(it) != 200]
need(successor.status()["transactions"] == len(payments) - len(lacking) or imported.returncode, "others are lacking")
lost = len(lacking) if imported.returncode == 0 else 0
print(f"accepted payments that the successor lacks after status 0: {lost}")
sys.exit(1 if lost else 0)
