"""H113: `watch --shard` stays for ever with a node whose disk reads hang, though its second node is sound.

The control is the same without `--shard`, and moves after 25 s.
"""

import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, run, spawn, until

HANGING_READS = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    while (access(getenv("OUTAGE"), F_OK) == 0) usleep(50000);
    return syscall(SYS_pread64, file, bytes, size, at);
}
"""
COUNT = 40_000
(ROOT / "hang.c").write_text(HANGING_READS)
run(f"cc -shared -fPIC -o {ROOT}/hang.so {ROOT}/hang.c")
sound = Node("sound", listens=True).start()
sick, outage, seen = Node("sick", sound), ROOT / "outage", ROOT / "seen"
sick.environment.update(LD_PRELOAD=f"{ROOT}/hang.so", OUTAGE=str(outage))
need(until(sick.start().is_ready))
# More than the part of the log that is in memory.
sound.accept([make(size=2000) for _ in range(COUNT)])
need(until(lambda: sick.status()["transactions"] == COUNT))
time.sleep(8)
outage.touch()
shard = [] if CONTROL else ["--shard", "0/2"]
watch = spawn(BINARY, "watch", "--api", f"{sick.api},{sound.api}", *shard, stdout=seen.open("w"))
is_served = until(lambda: seen.read_text().count("\n") > COUNT // 3, 90, 0.5)
print(f"it has printed {len(seen.read_text().split())} IDs, and its exit status is {watch.poll()}")
sys.exit(int(not is_served))
