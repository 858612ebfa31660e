"""W343: A dialler is delivering 3,000 accepted payments to a listener, and is killed. The listener and its peer rightly refuse digests.
The dialler is back while the reads of that segment fail. It and the listener still refuse, but the peer gives digests and whole
listings without the rest.

With --control the dialler stays away.
"""

import json
import os
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, now, run, say, until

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

PLAIN = "--no-discovery"
holder, first_ms = Node("holder", PLAIN, "--max-upload", "200kB").start(), now() - 60_000
payments = holder.accept([make(size=2000, created=first_ms + 10 * it) for it in range(3000)])
holder.stop()
holder.start()
seed = Node("seed", PLAIN, listens=True).start()
other, listener = (Node(name, PLAIN, seed, listens=True).start() for name in ("other", "listener"))
peer = Node("peer", PLAIN, listener, other).start()
need(until(lambda: peer.get(make()) == 404), "the peer has not caught up")
time.sleep(6)
holder.stop()
holder.start(listener)
need(until(lambda: listener.status()["transactions"] > 600, 60), "the backlog does not come")
holder.kill()
time.sleep(5)
path = f"/v1/digest?from_ms={first_ms}&to_ms={first_ms + 30_000}"
need(peer.ask(path)[0] == 503, "the listener has no debt")
if not CONTROL:
    (outage := ROOT / "outage").touch()
    fault = {"LD_PRELOAD": f"{ROOT}/bad.so", "NUMBER": f"/{holder.segments()[0].name[:12]}", "OUTAGE": str(outage)}
    holder.start(listener, env={**os.environ, **fault})
wrong = 0
for _ in range(4):
    time.sleep(4)
    status, body = peer.ask(path)
    count = json.loads(body).get("count")
    wrong += status == 200 and count < len(payments)
    listed, lines = peer.ask("/v1/admissions?follow=false")
    say(f"of 3,000, the peer's digest: {status} with {count}; its listing: {listed} with {len(lines.splitlines())}")
    say(f"  the listener's digest: {listener.ask(path)[0]}; the holder's: {holder.ask(path)[0]}")
sys.exit(int(wrong > 0))
