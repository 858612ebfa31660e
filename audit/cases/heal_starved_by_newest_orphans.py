"""N1: After a partition of 90 s at 7,000 payments a second, a node on a line of 100 Mbit/s and 100 ms does not catch
up, if payments have parents.

Each of 10,000 wallets spends its own last payment. So all that is new descends from the backlog, becomes an orphan,
is dropped for want of room, and is pulled again ahead of the backlog. With --control the payments have no parents.
It needs 3 GB in TMPDIR.
"""

import asyncio
import logging
import sys
import threading
import time

from harness import CONTROL, Node, free_address, make, need, until

Node.timeout_s = 30

logging.disable()
BYTES_PER_SECOND, ONE_WAY, line = 12_500_000, 0.05, {"is_cut": False, "free_at": 0.0}


async def pump(reader, writer, is_limited):
    try:
        while (data := await reader.read(32768)) and not line["is_cut"]:
            if is_limited:
                line["free_at"] = max(line["free_at"], time.time() - 0.01) + len(data) / BYTES_PER_SECOND
                await asyncio.sleep(line["free_at"] - time.time())
            loop.call_later(ONE_WAY, writer.write, data)
    except OSError:
        pass
    loop.call_later(ONE_WAY, writer.close)


class Line:
    """The way to one listener. All of them share one downlink."""

    def __init__(self, listener):
        async def serve(near_reader, near_writer):
            far_reader, far_writer = await asyncio.open_connection(*listener.address.split(":"))
            await asyncio.gather(pump(near_reader, far_writer, False), pump(far_reader, near_writer, True))

        self.address = free_address()
        asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, *self.address.split(":")), loop).result()


def load(seconds):
    """Returns the last payment of each second."""
    began, lasts = time.time(), []
    for step in range(10 * seconds):
        batch = []
        for at in (next(turns) % len(tips) for _ in range(700)):
            tips[at] = make([tips[at]] if tips[at] and not CONTROL else [])
            batch.append(tips[at])
        lasts += peers[0].accept(batch)[-1:] * (step % 10 == 9)
        time.sleep(max(0, began + (step + 1) / 10 - time.time()))
    return lasts


loop, tips, turns = asyncio.new_event_loop(), [None] * 10_000, iter(range(1 << 40))
threading.Thread(target=loop.run_forever, daemon=True).start()
peers = [Node(f"peer{at}", "--no-discovery", listens=True) for at in range(4)]
[peer.start(*peers) for peer in peers]
node = Node("node", "--no-discovery").start(*map(Line, peers))
need(until(node.is_ready, 20), "it is not ready")
line["is_cut"] = True
backlog = load(90)
line["is_cut"] = False
for second in range(10, 91, 10):
    load(10)
    status, held = node.status(), sum(node.get(it) == 200 for it in backlog)
    received = sum(link["received_bytes"] for link in status["links"])
    print(
        f"{second} s after the heal: it has {held} s of the 90, holds {status['transactions']} of "
        f"{peers[0].status()['transactions']}, and has received {received >> 20} MiB",
        flush=True,
    )
    if held == len(backlog):
        sys.exit(0 if second <= 40 else 1)
sys.exit(1)
