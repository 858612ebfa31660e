"""H13: Strangers that show no token, and pipeline GET /healthz on fewer connections than the node has seats, starve a
wallet.

Every connection gets many requests into each turn of the API's one thread, and only 16 newcomers are let in per
turn. In the control the same strangers wait for each answer before they ask again. It fails if a submission on a new
connection has no answer within 5 s.
"""

import http.client
import json
import os
import selectors
import signal
import sys
import time

from harness import ROOT, Node, make

PROCESSES, CONNECTIONS, NEW_PER_SECOND, SECONDS, TOKEN = 4, 450, 50, 30, "0123456789abcdef0123"
REQUEST = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"


def stranger(node, depth):
    selector, clients, began, opened = selectors.DefaultSelector(), [], time.time(), 0
    while time.time() < began + SECONDS:
        while opened < CONNECTIONS + NEW_PER_SECOND * (time.time() - began):
            if len(clients) == CONNECTIONS:
                selector.unregister(oldest := clients.pop(0)), oldest.close()
            clients.append(client := node.connect())
            client.sendall(REQUEST * depth)
            selector.register(client, selectors.EVENT_READ)
            opened += 1
        for key, _ in selector.select(0.02):
            try:
                key.fileobj.sendall(REQUEST * key.fileobj.recv(1 << 20).count(b"ok\n"))
            except OSError:
                pass


def submit(connection):
    began = time.time()
    try:
        connection.request("POST", "/v1/transactions", make(), {"Authorization": f"Bearer {TOKEN}"})
        code = json.loads(connection.getresponse().read())["code"]
    except (OSError, http.client.HTTPException) as error:
        code = type(error).__name__
    return code, round(time.time() - began, 1)


def trial(depth):
    (ROOT / "token").write_text(TOKEN)
    node, children = Node("node", "--api-token-file", ROOT / "token").start(), []
    connect = lambda: http.client.HTTPConnection(node.api, timeout=5)
    submit(kept := connect())
    for _ in range(PROCESSES):
        children.append(os.fork())
        if children[-1] == 0:
            try:
                stranger(node, depth)
            finally:
                os._exit(0)
    time.sleep(4)
    new, old = zip(*[(submit(connect()), submit(kept), time.sleep(1))[:2] for _ in range(4)])
    for child in children:
        os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    print(f"{depth} requests at a time on each connection: on new connections {new}; on an old one {old}")
    node.kill()
    return any(code not in ("accepted", "busy") for code, _ in new)


trial(1)
sys.exit(trial(400))
