"""T77: Beside a healthy peer that cannot read its whole pool within a stop, the handover never ended.

So that 180 MB can stand for the peak's 20 GB, the peer's disk reads 5 MB/s. In the control it is as fast as it is.
"""

from harness import *

(ROOT / "slow.c").write_text(r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    if (access(getenv("SLOW"), F_OK) == 0) usleep(size / 5);
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -shared -fPIC -o {ROOT}/slow.so {ROOT}/slow.c")
peer = Node("peer", "--no-discovery", listens=True)
peer.environment.update(LD_PRELOAD=f"{ROOT}/slow.so", SLOW=f"{ROOT}/slow")
peer.start()
node = Node("node", "--no-discovery", peer).start()
for _ in range(180):
    last = peer.accept([make(size=50_000) for _ in range(20)])[-1]
need(until(lambda: node.holds(last) and node.is_ready(), 60))
time.sleep(2)
if not CONTROL:
    (ROOT / "slow").touch()
payment = node.pay(make())
began = time.time()
node.stop()
is_handed_over = node.has_handed_over()
say(f"segments of {[it.stat().st_size >> 20 for it in peer.segments()]} MiB; the stop took {time.time() - began:.1f} s; handed over: {is_handed_over}")
sys.exit(0 if is_handed_over and peer.holds(payment) else 1)
