"""T2083: `submit`, `get`, `lookup` and `watch` fail part of the way if a standard stream is non-blocking, as Node.js leaves it.

Each is given its input late, and is read late. In the control the pipes are blocking.
"""

import os
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, say, spawn

COUNT = 3000
node = Node("node").start()


def run(*words: str, given: bytes) -> tuple[int, list[bytes]]:
    """Its status, and what it has written to either output."""
    (its_input, feed), (answers, its_output) = os.pipe(), os.pipe()
    os.set_blocking(its_input, CONTROL)
    os.set_blocking(its_output, CONTROL)
    command = spawn(BINARY, *words, "--api", node.api, stdin=its_input, stdout=its_output, stderr=its_output)
    os.close(its_input)
    os.close(its_output)

    def write() -> None:
        with open(feed, "wb") as file:
            time.sleep(0.3)
            file.write(given)

    threading.Thread(target=write, daemon=True).start()
    time.sleep(1.5)
    with open(answers, "rb") as file:
        lines = file.read().splitlines()
    return command.wait(), lines


status, ids = run("submit", "-f", "lines", given=b"".join(b"payment %080d\n" % it for it in range(COUNT)))
outcomes = {"submit": (status, len(ids))}
for words, given in [(["get", "-f", "lines"], b"\n".join(ids)), (["lookup"], b"\n".join(ids)), (["watch", "--no-follow"], b"")]:
    status, lines = run(*words, given=given)
    outcomes[words[0]] = (status, len(lines))
status, errors = run("lookup", given=b"no ID\n" * COUNT)
say(outcomes, "and of wrong lines:", status, len(errors))
sys.exit(set(outcomes.values()) != {(0, COUNT)} or (status, len(errors)) != (1, COUNT))
