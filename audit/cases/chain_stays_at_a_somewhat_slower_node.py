"""T322: A chain grows too old at a node that takes 30 links a second, though another would take 55.

In the control the package knows only that other one.
"""

import sys

import packages
from customers import customers_file, token
from harness import CONTROL, ROOT, Node, need, say, until

SOURCE = """
import sys, tidewire
submitter = tidewire.Submitter([tidewire.Node(it, sys.argv[1]) for it in sys.argv[2:]])
links = []
for number in range(650):
    links.append(submitter.submit(f"{sys.argv[1]} {number}".encode(), [it.id for it in links[-1:]]))
print(sum(it.exception() is not None for it in links))
"""
FLAGS = ["--no-discovery", "--max-clock-error", "15s"]

names = [f"payer{it}" for it in range(6)]
hub = Node("hub", *FLAGS, listens=True).start()
generous = customers_file(**dict.fromkeys(names, "transactions-per-second = 55")).rename(ROOT / "generous")
meagre = customers_file(**dict.fromkeys(names, "transactions-per-second = 30"))
faster, slower = (Node("node", hub, *FLAGS, "--customers-file", it).start() for it in (generous, meagre))
need(until(lambda: faster.is_ready() and slower.is_ready()))
apis = [faster.api] if CONTROL else [faster.api, slower.api]
payers, failed = [packages.start("python", {"python": SOURCE}, token(it), *apis) for it in names], []
for process, lines in payers:
    process.wait(120)
    failed.append(int(lines()[0][0]))
say("of 650 links, these have failed:", failed)
sys.exit(1 if any(failed) else 0)
