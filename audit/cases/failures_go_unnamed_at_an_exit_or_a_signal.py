"""W316: A program ends, by a signal or by itself, and says nothing of a payment that may still spread.

The node has no peer, and lacks the payment's parent, so no client gets its OK. Each must name the payment's ID.
"""

import os
import re
import subprocess
import sys

import packages
from harness import BINARY, ROOT, Gateway, Node, id_of, make, need, say, spawn, until

SOURCES = {
    "python": 'import sys, tidewire\ntidewire.Submitter([sys.argv[1]], patience=1).submit(b"payment", [sys.argv[2]])',
    "typescript": """import { Submitter } from "tidewire";
await new Submitter([process.argv[2]], { patienceMs: 1000 }).submit(Buffer.from("payment"), [process.argv[3]]);""",
}

node, parent, said = Node("node").start(), id_of(make()), {}
for language in packages.languages():
    said[language] = packages.start(language, SOURCES, node.api, parent, stderr=subprocess.PIPE)[0].communicate()[1]
(ROOT / "payment").write_text("payment")
for name, command in {
    "submit": [BINARY, "submit", "--parent", parent, str(ROOT / "payment")],
    "wallet.py": [sys.executable, "examples/wallet.py", "payment", parent],
}.items():
    requests: list[str] = []
    settings = {"TIDEWIRE_API": Gateway(node, requests.append).api, "TIDEWIRE_OUTBOX": str(ROOT / "outbox")}
    process = spawn(*command, env={**os.environ, **settings}, stderr=subprocess.PIPE)
    need(until(lambda requests=requests: sum(it.startswith("POST") for it in requests) >= 2))
    process.terminate()
    said[name] = process.communicate()[1]
silent = [name for name, words in said.items() if not set(re.findall("[0-9a-f]{80}", words.decode())) - {parent}]
say(f"these have named no payment: {silent}")
sys.exit(bool(silent))
