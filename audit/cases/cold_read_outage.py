"""L1: Ten seconds in which the device fails reads, but takes writes, destroy what the node has accepted.

A preloaded library fails a `pread` with EIO if, and only if, the kernel's cache does not hold its pages. No byte on
the disk is touched. The node's test that "the rest of the disk works" reads a file that it has just written, which
comes from the cache. So it gives up every sector, and renames empty files over the intact segments. The control is
an outage of 3 s.

Needs `cc`, and TMPDIR on a real disk.
"""

import os
import sys
import time

from harness import ROOT, Node, compile_library, make, need, until

Node.timeout_s = 30

OUTAGE = ROOT / "reads-fail"
os.environ.update(LD_PRELOAD=compile_library("cold_reads"), OUTAGE=str(OUTAGE))


def trial(name, seconds):
    node, payments = Node(name), [make(payload=400) for _ in range(5000)]
    node.start("--max-pool-size", "16MiB")
    for at in range(0, len(payments), 1000):
        node.accept(payments[at : at + 1000])
    node.stop()
    node.start("--max-pool-size", "16MiB")
    time.sleep(3)
    for segment in node.segments():
        with open(segment) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    OUTAGE.touch()
    need(node.get(payments[0]) == 503, "the segments are still cached")
    until(lambda: not [node.get(it) for it in payments[::250]], seconds, 0.1)
    OUTAGE.unlink()
    node.stop()
    held = node.start().json("/v1/digest")["count"]
    print(
        f"{name}: after {seconds} s without reads and a restart, it holds {held} of the {len(payments)} that it accepted;",
        f"the first gives {node.get(payments[0])}",
    )
    return held == len(payments)


need(trial("control", 3), "the control failed")
sys.exit(0 if trial("outage", 10) else 1)
