"""T56: After the upgrade from 0.1.0, one `tidewire watch --from "5s ago"` reads the whole pool, and stalls every other follower that needs the disk.

The pool is 500 MB and each read gets 20 MB/s. That is a smaller scan than the peak's 24 GB on an SSD of 500 MB/s.
A ledger pages from its cursor meanwhile, and must never wait 10 s for a page. The control fills the pool with this release.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, spawn

OLD = os.environ["TIDEWIRE_OLD"]
(ROOT / "slow.c").write_text("""#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    usleep(size / 20);
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
subprocess.run(["cc", "-shared", "-fPIC", "-o", ROOT / "slow.so", ROOT / "slow.c"], check=True)

node = Node("node", program=BINARY if CONTROL else OLD).start()
payload = os.urandom(3990)
for batch in range(125):
    node.accept([make(payload=payload + os.urandom(8)) for _ in range(1000)])
time.sleep(2)
node.stop()
node.program, node.environment["LD_PRELOAD"] = BINARY, str(ROOT / "slow.so")
node.start()
time.sleep(8)
cursor = node.json("/v1/admissions/page?limit=10")["next"]

payee = spawn(BINARY, "watch", "--api", node.api, "--from", "5s ago", "--no-follow", stdout=subprocess.DEVNULL)
began, slowest, codes = time.time(), 0, set()
while time.time() - began < 12 or payee.poll() is None and time.time() - began < 90:
    asked = time.time()
    codes.add(node.ask(f"/v1/admissions/page?limit=10&after={cursor}")[0])
    slowest = max(slowest, time.time() - asked)
    time.sleep(0.2)
need(codes & {200, 503}, codes)
say(f"the ledger's slowest page took {slowest:.1f} s, with {codes}; ready: {node.is_ready()}; `watch` ended with {payee.poll()}")
sys.exit(0 if slowest < 10 and codes == {200} else 1)
