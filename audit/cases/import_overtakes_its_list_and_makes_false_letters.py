"""W2036. What is left of W1214. A node without clients starts afresh under load, up to ten times, and its peer holds everything.
During each import the relay's thread is held up for 30 ms at a time, as on a busy machine. No dead letter may come of that.

With --plain nothing holds it up. On an overloaded machine a few imports in a hundred fail all the same.
With --control a proxy delays each batch by 0.3 s, so that none can overtake the list of what is delivered.
"""

import ctypes
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import BINARY, CONTROL, Gateway, Node, admin_token_file, make, need, say, spawn, until

SEIZE, INTERRUPT, DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x4000_0000
FLAGS = ("--ttl", "10s", "--max-clock-error", "5s", "--no-discovery")
libc = ctypes.CDLL(None)
peer = Node("peer", *FLAGS, listens=True).start()
token = admin_token_file()
node = Node("node", *FLAGS, "--admin-token-file", token).start(peer)
proxy = Gateway(node, lambda line: time.sleep(0.3 if CONTROL and "imports" in line and "lacking" not in line else 0))
need(until(node.is_ready))


def pay_steadily() -> None:
    while True:
        peer.batch([make(size=200) for _ in range(40)])
        time.sleep(0.04)


def hold_up(thread: int) -> None:
    need(libc.ptrace(SEIZE, thread, None, None) == 0, "no leave to trace")
    libc.ptrace(INTERRUPT, thread, None, None)
    libc.waitpid(thread, None, WAIT_FOR_THREADS)
    time.sleep(0.03)
    libc.ptrace(DETACH, thread, None, None)


threading.Thread(target=pay_steadily, daemon=True).start()
time.sleep(16)
for _ in range(10):
    need(node.stop() == 0)
    aside = node.pool.rename(node.folder / "pool.aside")
    node.start(peer)
    time.sleep(0.05)
    relay = next(
        it for it in Path(f"/proc/{node.process.pid}/task").iterdir() if (it / "comm").read_text() == "relay\n"
    )
    command = spawn(
        BINARY, "import", aside, "--api", proxy.api, "--admin-token-file", token, stdout=subprocess.PIPE, text=True
    )
    while command.poll() is None:
        if "--plain" not in sys.argv:
            hold_up(int(relay.name))
        time.sleep(0.001)
    need(command.returncode == 0, "the import failed")
    shutil.rmtree(aside)
    time.sleep(4)
    letters = subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder]).split()
    say(command.communicate()[0].strip(), "Dead letters:", len(letters))
    if letters:
        sys.exit(1)
