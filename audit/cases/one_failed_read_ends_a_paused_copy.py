"""L76: one read that fails once makes the store take the name of a file that ends early, so a paused copy that goes on by name loses records.

A lone node's segment is being copied back in order, and pauses half way. The node starts, and its compactor's Nth read fails, once. The copy then appends the rest.
It is tried for N from 1 to 24 side by side. In the control no read fails.
"""

from harness import *

(ROOT / "blip.c").write_text(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    static int count;
    char name[16];
    prctl(PR_GET_NAME, name);
    if (!strcmp(name, "store-compactor") && ++count == atoi(getenv("NTH"))) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -shared -fPIC -o {ROOT}/blip.so {ROOT}/blip.c")
losses = {}


def attempt(nth, node):
    payments = node.start().accept([make() for _ in range(1000)])
    node.stop(), node.start(), time.sleep(2), node.stop()
    segment = node.segments()[0]
    whole = segment.read_bytes()
    segment.write_bytes(whole[:200_000])
    node.start(env={**os.environ, "LD_PRELOAD": f"{ROOT}/blip.so", "NTH": "0" if CONTROL else str(nth)})
    time.sleep(3)
    with open(segment, "ab") as file:
        file.write(whole[200_000:])
    time.sleep(12)
    node.stop(), node.start(), time.sleep(2)
    losses[nth] = 1000 - node.status()["transactions"]


threads = [threading.Thread(target=attempt, args=(nth, Node("node"))) for nth in range(1, 25)]
[it.start() for it in threads], [it.join() for it in threads]
need(len(losses) == 24, "an attempt failed")
say("lost of 1,000, by the read that failed:", {nth: lost for nth, lost in losses.items() if lost})
sys.exit(any(losses.values()))
