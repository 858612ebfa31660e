"""T107: reads that fail during a start have the store take its own `.rest` for a misplaced segment, and never give the all-clear again. New with L80.

A segment's copy has paused, been joined to a `.rest`, and then ended. At the next start the reads of that `.rest` fail. The node is started
again with a sound disk, holds all its payments, and has a peer. Its stop must say that the pool may be removed. In the control no read fails.
"""

from harness import *

(ROOT / "bad.c").write_text(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    return strstr(path, ".rest") ? (errno = EIO, -1) : syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -w -shared -fPIC -o {ROOT}/bad.so {ROOT}/bad.c")
node = Node("node")
payments = node.start().accept([make() for _ in range(300)])
node.stop(), node.start().pay(make()), time.sleep(2), node.stop()
segment = node.segments()[0]
whole = segment.read_bytes()
os.truncate(segment, 60_000)
node.start(), time.sleep(2), node.stop()
need(list(node.pool.glob("*.rest")), "the file is not joined")
with open(segment, "ab") as file:
    file.write(whole[60_000:])
node.launch(env=os.environ if CONTROL else {**os.environ, "LD_PRELOAD": f"{ROOT}/bad.so"}), time.sleep(3), node.stop()
peer = Node("peer", listens=True).start()
node.start(peer)
need(until(lambda: all(it.holds(payments[-1]) and it.is_ready() for it in (node, peer))))
time.sleep(6), node.stop()
word = node.log.read_text().splitlines()[-2]
say(word, [it.name for it in node.pool.glob("*.foreign")])
sys.exit("may be removed" not in word)
