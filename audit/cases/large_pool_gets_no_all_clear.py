"""T77: Beside a healthy keeper that cannot read its whole pool within a stop, that stop gets no all-clear.

So that 180 MB can stand for the peak's 20 GB, the keeper's disk reads 5 MB/s. In the control it is as fast as it is.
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
keeper = Node("keeper", "--no-discovery", listens=True)
keeper.environment.update(LD_PRELOAD=f"{ROOT}/slow.so", SLOW=f"{ROOT}/slow")
keeper.start()
node = Node("node", "--no-discovery", keeper).start()
for _ in range(180):
    last = keeper.accept([make(size=50_000) for _ in range(20)])[-1]
need(until(lambda: node.holds(last) and node.is_ready(), 60))
time.sleep(2)
CONTROL or (ROOT / "slow").touch()
began = time.time()
node.stop()
is_clear = "may be removed" in node.log.read_text()
say(f"segments of {[it.stat().st_size >> 20 for it in keeper.segments()]} MiB; the stop took {time.time() - began:.1f} s; all-clear: {is_clear}")
sys.exit(0 if is_clear else 1)
