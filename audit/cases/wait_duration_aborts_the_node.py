"""H1: One GET with a duration whose nanoseconds carry into the largest number of seconds aborts the node.

A page in a browser on the node's machine can send it too, as an image: such a request has no Origin.
"""

import sys
import time

from harness import Node

EVIL, LARGEST, failed = "18446744073709551615s1000ms", "18446744073709551615s999ms", False
for method, path in [
    ("GET", f"/v1/transactions/{'0' * 80}?wait="),
    ("GET", "/v1/admissions/page?wait="),
    ("PUT", "/v1/admin/bans?target=192.0.2.1&duration="),
]:
    node = Node("node").start()
    for duration in [LARGEST, EVIL]:
        status, _ = node.ask(path + duration, method=method)
        time.sleep(0.5)
        print(f"{method} {path[:24]}... {duration}: status {status}, the node's exit code {node.process.poll()}")
        failed |= status != 400 or node.process.poll() is not None
    print(*[f"    {line}\n" for line in node.log.read_text().splitlines() if "overflow" in line], end="")
sys.exit(failed)
