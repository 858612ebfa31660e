"""H101: A callback that waits for another submission stops the Python `Submitter` for good, whatever its patience.

An error in the callback would do. In the control the callback submits, and does not wait.
"""

import sys

import packages
from harness import CONTROL, Node, need

SOURCE = """
import os, sys, time, tidewire
from concurrent.futures import wait
submitter = tidewire.Submitter([sys.argv[1]], until="accepted", patience=2)
def pay_the_fee(payment):
    fee = submitter.submit(b"fee", [payment.id])
    if sys.argv[2] != "True":
        fee.result()
submitter.submit(b"payment").add_done_callback(pay_the_fee)
time.sleep(1)
print("ended" if wait([submitter.submit(b"another")], timeout=15).done else "hangs", flush=True)
os._exit(0)
"""

node = Node("node").start()
process, lines = packages.start("python", {"python": SOURCE}, node.api, CONTROL)
need(process.wait(60) == 0, "the gateway has failed")
print(f"with a patience of 2 s, a later payment {lines()[0][0]}")
sys.exit(0 if lines() == [["ended"]] else 1)
