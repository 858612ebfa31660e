"""W1785: `tidewire get` asks up to 32 IDs ahead, and is itself what fills its customer's `open-reads`.

The customer is the manual's (`open-reads = 8`), and has seven followers. The request whose turn it is gets 429 because of those
that `get` has sent ahead, rests a second, and the window then opens again. 1,500 held IDs took under a second; now 15 s give a
few hundred. With `--patience 0s` it exits with 3. The control has no limit.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say

TOKEN, COUNT = "the-token-of-a-ledger", 1500
(customers := ROOT / "customers.toml").write_text(f'[ledger]\ntoken = "{TOKEN}"\n' + ("" if CONTROL else "open-reads = 8\n"))
(token := ROOT / "token").write_text(TOKEN)
node = Node("node").start()
ids = "".join(f"{id_of(it)}\n" for it in node.accept([make() for _ in range(COUNT)])).encode()
node.stop()
node.start("--customers-file", customers)
followers = [node.connect() for _ in range(7)]
for it in followers:
    it.sendall(f"GET /v1/admissions?from=now HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode())
    need(b" 200 " in it.recv(4096), "a follower was refused")

is_broken = False
status: int | str
for more in ([], ["--patience", "0s"]):
    command, began = [BINARY, "get", "--api", node.api, "--api-token-file", token, "--format", "hex", *more], time.time()
    try:
        done = subprocess.run(command, input=ids, capture_output=True, timeout=15, check=False)
        status, lines = done.returncode, done.stdout.count(b"\n")
    except subprocess.TimeoutExpired as error:
        status, lines = "still running", (error.stdout or b"").count(b"\n")
    say(f"get {' '.join(more)}: {status} after {time.time() - began:.1f} s, with {lines} of {COUNT}")
    is_broken |= (status, lines) != (0, COUNT)
    time.sleep(0.5)
sys.exit(is_broken)
