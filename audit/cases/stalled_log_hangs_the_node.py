"""H128: The reader of a node's log stalls, as journald or a container's log driver may, and the pipe is full. The next line
hangs the thread that writes it. Here that is the API's, at a ban: nothing is answered any more, not even with `busy`.

With --relay it is the relay's, at the line `ready`: payments no longer arrive. With --disk the log is a file on the
pool's disk, which hangs, and nobody bans. In the control the log takes its lines.
"""

import fcntl
import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, make, need, say, spawn, until

Node.timeout_s = 4
seed = Node("seed", listens=True)
node = Node("node", seed, "--log-format", "json" if "--json" in sys.argv else "text")
if "--relay" not in sys.argv:
    seed.start()
if "--disk" in sys.argv:
    node.environment.update(LD_PRELOAD=compile_library("hung_calls"), HUNG=str(ROOT / "hung"), HUNG_CALLS="sync,write")
    node.environment.update(HUNG_PATH=f"{node.folder}/" if CONTROL else str(node.folder))
    need(until(node.start().is_ready))
    node.pay(make())
    time.sleep(1.5)
    (ROOT / "hung").touch()
    node.submit(make())
    time.sleep(13)
else:
    _, log = os.pipe()
    node.start(stderr=log)
    if "--relay" not in sys.argv:
        need(until(node.is_ready))
        time.sleep(1.5)
    if not CONTROL:
        spawn("head", "-c", fcntl.fcntl(log, fcntl.F_GETPIPE_SZ), "/dev/zero", stdout=log)
        time.sleep(0.2)
    if "--relay" in sys.argv:
        seed.start()
        need(until(lambda: seed.status()["peers"]["inbound"]))
    else:
        spawn(BINARY, "peers", "ban", "127.9.9.9", "--api", node.api, stderr=subprocess.DEVNULL)
    time.sleep(2.5)
answer = node.submit(make())
seed.pay(theirs := make())
has_come: bool = answer is not None and until(lambda: node.get(theirs) == 200, 11, 0.5)
say(f"a submission: {answer}; its peer's payment has come: {has_come}; a 404 at its peer: {seed.get(make())}")
say({path: node.ask(path)[0] for path in ("/healthz", "/metrics")})
sys.exit(int(not has_come))
