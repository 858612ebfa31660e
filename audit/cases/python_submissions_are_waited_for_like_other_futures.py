"""H125: Submissions have no lock, and yet `wait` and `as_completed` treat them like any future, also beside other kinds.

At each line in turn of those calls, a signal comes whose handler makes the same call.
"""

import sys
import time

import packages
from harness import Gateway, Node, say, until

SOURCE = """
import asyncio, itertools, signal, sys, threading, tidewire
from concurrent.futures import FIRST_COMPLETED, FIRST_EXCEPTION, Future, TimeoutError, as_completed, wait
submitter, stuck = (tidewire.Submitter([it], until="accepted", patience=5) for it in sys.argv[1:])

paid, unpaid, other = submitter.submit(b"paid"), stuck.submit(b"unpaid"), Future()
assert wait([paid, unpaid, other], return_when=FIRST_COMPLETED) == ({paid}, {unpaid, other})
assert wait([paid, unpaid], timeout=0.1) == ({paid}, {unpaid}) and list(as_completed([paid], timeout=0)) == [paid]
assert "finished returned str" in repr(paid) and "running" in repr(unpaid)
invalid = submitter.submit(b"invalid", 2 * [paid.id])
assert wait([invalid, unpaid], return_when=FIRST_EXCEPTION) == ({invalid}, {unpaid})
threading.Timer(0.1, other.set_result, [None]).start()
ended = as_completed([unpaid, other], timeout=1)
assert next(ended) is other
try:
    sys.exit(next(ended))
except TimeoutError:
    pass
async def awaited():
    return await asyncio.wrap_future(submitter.submit(b"awaited"))
assert len(asyncio.run(awaited())) == 80

for call in [lambda: wait(pair).done, lambda: as_completed(pair)]:
    signal.signal(signal.SIGTERM, lambda *_: len(list(call())) == 2 or sys.exit("the handler has not had both"))
    for target in itertools.count():
        pair, lines = [submitter.submit(b"first"), submitter.submit(b"second")], itertools.count()
        def trace(frame, event, _):
            if event == "line" and next(lines) == target:
                signal.raise_signal(signal.SIGTERM)
            return trace
        sys.settrace(trace)
        ended = list(call())
        sys.settrace(None)
        assert len(ended) == 2 and set(ended) == set(pair) and all(it.done() for it in pair)
        print(target)
        if next(lines) <= target:
            break
"""

node = Node("node").start()
slow = Gateway(node, lambda line: (404, b"") if "submissions" in line else time.sleep(0.01))
failing = Gateway(node, lambda line: (502, b"") if line.startswith("POST") else None)
process, lines = packages.start("python", {"python": SOURCE}, slow.api, failing.api)
until(lambda: process.poll() is not None, 90)
say(f"{len(lines())} calls have ended, and the program's status is {process.poll()}")
sys.exit(0 if process.poll() == 0 else 1)
