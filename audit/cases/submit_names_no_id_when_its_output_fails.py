"""W346: If its standard output fails, `submit` ends with status 3 and names none of the payments that it has got accepted.

The disk of its output is full. Or Ctrl-C ends `submit | cat` while a node is slow to answer, and only some of what was under way is named.
In the control the output is a file with room.
"""

import os
import re
import signal
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, spawn, until

hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery").start()
need(until(node.is_ready))
out, errors = ROOT / "out", ROOT / "errors"


def ids_in(text: str) -> set[str]:
    return set(re.findall("[0-9a-f]{80}", text))


def held() -> set[str]:
    return ids_in(node.ask("/v1/admissions?follow=false&partial=true")[1].decode())


def unnamed(before: set[str]) -> int:
    new = held() - before
    count = len(new - ids_in(out.read_text() + errors.read_text()))
    say(f"status {submit.returncode}: {len(new)} were accepted, of which {count} are named nowhere")
    return count


command = [BINARY, "submit", "-f", "lines", "--api", node.api]
out.touch()
target = out if CONTROL else "/dev/full"
with open(target, "w") as sink:
    submit = spawn(*command, stdin=subprocess.PIPE, stdout=sink, stderr=errors.open("w"))
submit.communicate(b"".join(b"rent %d\n" % it for it in range(100)))
at_a_full_disk = unnamed(set())

before = held()
(ROOT / "wages").write_text("".join(f"wages {it}\n" for it in range(500_000)))
submit = spawn(*command, "--until-relayed", ROOT / "wages", stdout=subprocess.PIPE, stderr=errors.open("w"))
reader = spawn("cat", stdin=submit.stdout, stdout=out.open("w"))
submit.stdout.close()
need(until(lambda: out.stat().st_size > 5000 * 81))
hub.process.send_signal(signal.SIGSTOP)
time.sleep(1)
for process in [submit] if CONTROL else [reader, submit]:
    os.kill(process.pid, signal.SIGINT)
submit.wait(), reader.wait()
sys.exit(1 if unnamed(before) + at_a_full_disk else 0)
