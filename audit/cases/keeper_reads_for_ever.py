"""T92: After one clean stop of a neighbour, a node whose pool is too large to be read in 3 s goes on reading it past the cache for ever, though nobody asks.

So that 180 MB can stand for some GB, the keeper's disk reads 5 MB/s for each thread. The neighbour is stopped once, and stays down.
What the idle keeper reads from 45 to 225 s later is measured. In the control the neighbour is killed, and so never asks.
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
keeper = Node("keeper", "--no-discovery", "--max-pool-size", "512MiB", listens=True)
keeper.environment.update(LD_PRELOAD=f"{ROOT}/slow.so", SLOW=f"{ROOT}/slow")
keeper.start()
node = Node("node", "--no-discovery", keeper).start()
for _ in range(180):
    last = keeper.accept([make(size=50_000) for _ in range(20)])[-1]
need(until(lambda: node.holds(last) and node.is_ready(), 60))
time.sleep(2)
(ROOT / "slow").touch()
node.kill() if CONTROL else node.stop()
read_mb = lambda: int(pathlib.Path(f"/proc/{keeper.process.pid}/io").read_text().split()[1]) >> 20
time.sleep(45)
readings = [read_mb()]
for _ in range(3):
    time.sleep(60)
    readings.append(read_mb())
each = [later - earlier for earlier, later in zip(readings, readings[1:])]
say(f"with no peer and no client, it read {each} MiB in each of three minutes; the scrub needs 3")
sys.exit(1 if sum(each) > 100 else 0)
