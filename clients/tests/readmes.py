"""Runs each README's program against two real nodes. Its arguments are pairs of an interpreter and a program."""

import subprocess
import sys
from pathlib import Path

from harness import Node, need, say, until

for interpreter, program in zip(sys.argv[1::2], map(Path, sys.argv[2::2]), strict=True):
    first = Node("first", listens=True).start()
    second = Node("second", first).start()
    need(until(first.is_ready) and until(second.is_ready))
    program.write_text(program.read_text().replace("127.0.0.1:7401", first.api).replace("127.0.0.1:7402", second.api))
    output = subprocess.run([interpreter, program], stdout=subprocess.PIPE, text=True, timeout=60, check=True).stdout
    say(program, "printed", output.splitlines())
    if output.splitlines() != ["held", "Ada pays Ben 10", "Ben pays Cy 4"]:
        sys.exit(1)
