"""L77: one read that fails once, during a start, still has the store seal a file that ends early. A paused copy that then goes on loses records.

A lone node's segment is being copied back in order, and pauses half way. At a start, one read of a small file fails, once:

- by default the second of the segment's `.rest`, which an earlier start has made;
- with --roll the first of `roll`, after an earlier start had found the segment missing.

The copy then goes on by the file's length, as `rsync --append` does. In the control no read fails.
"""

from harness import *

(ROOT / "blip.c").write_text(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    static int count;
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    if (name && strstr(name, getenv("NAME")) && ++count == atoi(getenv("NTH"))) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -shared -fPIC -o {ROOT}/blip.so {ROOT}/blip.c")
IS_ROLL, node = "--roll" in sys.argv, Node("node")
payments = node.start().accept([make() for _ in range(1000)])
node.stop(), node.start(), time.sleep(2), node.stop()
segment = node.segments()[0]
whole = segment.read_bytes()
segment.unlink()
IS_ROLL or segment.write_bytes(whole[:200_000])
node.start(), time.sleep(2), node.stop()
IS_ROLL and segment.write_bytes(whole[:200_000])
name = "no such name" if CONTROL else "roll" if IS_ROLL else ".rest"
node.start(env={**os.environ, "LD_PRELOAD": f"{ROOT}/blip.so", "NAME": name, "NTH": "1" if IS_ROLL else "2"})
time.sleep(3)
size = segment.stat().st_size
with open(segment, "ab") as file:
    file.write(whole[size:])
time.sleep(7)
node.stop(), node.start(), time.sleep(2)
lost = sum(not node.holds(it) for it in payments)
say(f"the copy left 200000 bytes, and found {size}. {lost} of 1,000 are lost")
sys.exit(bool(lost))
