"""W178: one read of `roll` that fails once at a start lets a segment that was put back take its old place, behind a follower's cursor. The follower is never given its payments.

A lone node loses a segment's file while it is stopped. It runs, and a follower reads all that it has. It is stopped, and the whole file is renamed into place. At the next start the first read of `roll` fails, once.
In the control it does not.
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
    if (name && strstr(name, getenv("NAME")) && ++count == 1) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -shared -fPIC -o {ROOT}/blip.so {ROOT}/blip.c")
node = Node("node")
payments = node.start().accept([make() for _ in range(100)])
node.stop(), node.start(), time.sleep(2), node.stop()
segment = node.segments()[0]
segment.rename(ROOT / "away")
node.start(), time.sleep(2)
node.pay(make())
page = node.json("/v1/admissions/page")
need(len(page["admissions"]) == 1, page)
node.stop()
(ROOT / "away").rename(segment)
node.start(env={**os.environ, "LD_PRELOAD": f"{ROOT}/blip.so", "NAME": "no such name" if CONTROL else "roll"})
need(until(lambda: all(map(node.holds, payments))), "it did not take them back")
node.pay(make())
given, is_warned = set(), False
for _ in range(8):
    page = node.json(f"/v1/admissions/page?after={page['next']}")
    given |= {it["id"] for it in page["admissions"]}
    is_warned |= page["partial"] or page["overdue"]
    time.sleep(1)
count = sum(id_of(it) in given for it in payments)
say(f"the node holds all 100. The follower was given {count} of them, and {len(given) - count} later one. Warned: {is_warned}")
sys.exit(count < 100)
