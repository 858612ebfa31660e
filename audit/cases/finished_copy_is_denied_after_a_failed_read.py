"""W200: A copy that has finished while the node was down is denied if one read of it fails at the start. Left of L77, and worse since.

A lone node's segment is copied back straight into place. The copy gives the file its length first, and pauses while the node runs.
It ends while the node is stopped, so the whole sealed file is there. At the next start the first read under its `.partial` name fails, once.
With --lasting all reads of the file fail for 15 s.
In the control nothing fails.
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
    readlink(link, path, sizeof path - 1);
    if (strstr(path, getenv("ONCE")) && ++count == 1) return errno = EIO, -1;
    int is_it = strstr(path, getenv("NUMBER")) && !strstr(path, ".rest") && !strstr(path, ".count");
    if (is_it && access(getenv("OUTAGE"), F_OK) == 0) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -w -shared -fPIC -o {ROOT}/blip.so {ROOT}/blip.c")
IS_LASTING, node, outage = "--lasting" in sys.argv, Node("node"), ROOT / "outage"
payments = node.start().accept([make() for _ in range(300)])
node.stop(), node.start().pay(make()), time.sleep(2), node.stop()
segment = node.segments()[0]
whole = segment.read_bytes()
segment.unlink()
node.start(), time.sleep(2), node.stop()
segment.write_bytes(whole[:60_000].ljust(len(whole), b"\0"))
node.start(), time.sleep(2), node.stop()
need(list(node.pool.glob("*.partial")), "the file is not watched")
with open(segment, "r+b") as file:
    file.write(whole)
IS_LASTING and not CONTROL and outage.touch()
once = "no such name" if CONTROL or IS_LASTING else ".partial"
node.start(env={**os.environ, "LD_PRELOAD": f"{ROOT}/blip.so", "ONCE": once, "NUMBER": f"/{segment.name[:12]}", "OUTAGE": str(outage)})
began, denials = time.time(), []
while (status := node.get(payments[-1])) != 200 and time.time() - began < 40:
    status == 404 and denials.append(time.time() - began)
    time.time() - began > 15 and outage.unlink(missing_ok=True)
    time.sleep(0.05)
say(f"{status} after {time.time() - began:.1f} s; {len(denials)} denials", *(f"{it:.1f} s" for it in denials[:1] + denials[-1:]))
sys.exit(bool(denials))
