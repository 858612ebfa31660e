"""W199: a node denies what a peer has shown it, as soon as that peer is back with a file that it cannot read for now.

B dials A and C. A shows B a backlog over a thin line, and is killed. B rightly answers 503 for the rest. A is back while the reads of that
segment fail, for 15 s. A itself answers 503, and tells B that it does not vouch for those stamps. B must not answer 404.
In the control no read fails.
"""

from harness import *

(ROOT / "bad.c").write_text(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t size, off64_t at) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    int is_it = strstr(path, getenv("NUMBER")) && !strstr(path, ".count");
    if (is_it && access(getenv("OUTAGE"), F_OK) == 0) return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, size, at);
}""")
run(f"cc -w -shared -fPIC -o {ROOT}/bad.so {ROOT}/bad.c")


class Thin(Proxy):
    rate = 20_000

    def copy(self, source, sink):
        try:
            while data := source.recv(1000):
                sink.sendall(data)
                time.sleep(len(data) / self.rate)
        except OSError:
            pass
        self.close([source, sink])


a, c = (Node(name, "--no-discovery", listens=True).start() for name in "ac")
payments, outage = a.accept([make(size=2000) for _ in range(1000)]), ROOT / "outage"
a.stop(), a.start(), time.sleep(4)
line = Thin(lambda: a.address)
b = Node("b", "--no-discovery", line, c).start()
time.sleep(4), a.kill()
line.rate = 1e9
time.sleep(1)
payment = [it for it in payments[::50] if not b.holds(it)][-1]
need(b.get(payment) == 503, "B is not waiting for it")
CONTROL or outage.touch()
a.start(env={**os.environ, "LD_PRELOAD": f"{ROOT}/bad.so", "NUMBER": f"/{a.segments()[0].name[:12]}", "OUTAGE": str(outage)})
began, denials, at_a = time.time(), [], set()
while (status := b.get(payment)) != 200 and time.time() - began < 60:
    if status == 404:
        denials.append(time.time() - began), at_a.add(a.get(payment))
    time.time() - began > 15 and outage.unlink(missing_ok=True)
    time.sleep(0.1)
say(f"{status} after {time.time() - began:.1f} s; {len(denials)} denials", *(f"{it:.1f} s" for it in denials[:1] + denials[-1:]), f"while A said {at_a}")
sys.exit(bool(denials))
