"""H125: A signal comes at each line in turn of a call on one submission, and its handler waits for that one and the next.

The calls are `result`, `add_done_callback` and `concurrent.futures.wait`. In the control the handler does not wait.
"""

import sys
import time

import packages
from harness import CONTROL, Gateway, Node, say, until

SOURCE = """
import concurrent.futures, itertools, signal, sys, tidewire
submitter = tidewire.Submitter([sys.argv[1]], until="accepted")
signal.signal(signal.SIGTERM, lambda *_: sys.argv[2] == "True" or [it.result() for it in reversed(pair)])
calls = [lambda it: it.result(), lambda it: it.add_done_callback(bool), lambda it: concurrent.futures.wait([it])]
for number, call in enumerate(calls):
    for target in itertools.count():
        pair, lines = [submitter.submit(b"first"), submitter.submit(b"second")], itertools.count()
        def trace(frame, event, _):
            if event == "line" and next(lines) == target:
                signal.raise_signal(signal.SIGTERM)
            return trace
        sys.settrace(trace)
        call(pair[0])
        sys.settrace(None)
        concurrent.futures.wait(pair)
        print(number, target)
        if next(lines) <= target:
            break
"""

node = Node("node").start()
slow = Gateway(node, lambda line: (404, b"") if "submissions" in line else time.sleep(0.01))
process, lines = packages.start("python", {"python": SOURCE}, slow.api, CONTROL)
until(lambda: process.poll() is not None, 60)
say(f"{len(lines())} calls have ended, and the program's status is {process.poll()}")
sys.exit(0 if process.poll() == 0 else 1)
