"""W17: Over HTTP/1.0, a listing with follow=false that the node breaks off ends exactly as a whole one does.

That is what many proxies speak to their upstream unless told otherwise. Over HTTP/1.1, the control, the client sees
an error. It fails if a client gets 200, only whole lines, a clean end, and fewer lines than were accepted.
"""

import http.client
import os
import shutil
import sys
import time

from harness import Node, make

COUNT = 60_000


def trial(version, fault):
    node, txs = Node("node").start(), [make() for _ in range(COUNT)]
    node.accept(txs)
    node.stop()
    node.start()
    if fault == "damage":
        time.sleep(1)
        for segment in node.segments():
            if (at := segment.read_bytes().find(txs[500][100:200])) >= 0:
                with open(segment, "r+b") as file:
                    os.pwrite(file.fileno(), bytes([txs[500][100] ^ 1]), at)
    client = node.connect()
    client.sendall(
        f"GET /v1/admissions?follow=false HTTP/{version}\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode()
    )
    response = http.client.HTTPResponse(client)
    response.begin()
    try:
        body = response.read(1000)
        if fault == "stop":
            time.sleep(0.5)
            node.stop()
        body, ending = body + response.read(), "a clean end"
    except (OSError, http.client.HTTPException) as error:
        body, ending = b"", type(error).__name__
    lines = body.count(b"\n")
    print(
        f"HTTP/{version}, {fault}: status {response.status}, {ending}"
        + f", {lines} of {COUNT} lines, the last {'whole' if body.endswith(bytes([10])) else 'cut'}" * bool(body)
    )
    node.kill()
    shutil.rmtree(node.folder)
    return response.status == 200 and body.endswith(b"\n") and lines < COUNT


sys.exit(any([trial(version, fault) for fault in ["damage", "stop"] for version in ["1.1", "1.0"]]))
