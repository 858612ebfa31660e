"""Connecting to a name that has several addresses, of which some may be dead.

The addresses race, each starting a little after the one before it (RFC 8305). The winner is tried first from then on, until
it fails a request: a machine may accept connections and answer nothing.
"""

import contextlib
import encodings.idna  # noqa: F401 (a signal's handler that interrupted its first import would find no such codec)
import http.client
import os
import selectors
import socket
import time
import urllib.parse
import urllib.request
from typing import Any, cast

HEAD_START = 0.25


class Dialler(urllib.request.HTTPHandler, urllib.request.HTTPSHandler):
    def __init__(self) -> None:
        super().__init__()
        self._winner: object = None
        self._has_failed = False

    def move_on(self) -> None:
        """Has the next connection begin with the address after the last one's."""
        self._has_failed = True

    def do_open(self, http_class: Any, req: urllib.request.Request, **options: Any) -> http.client.HTTPResponse:
        def connection(host: str, **settings: Any) -> Any:
            made = http_class(host, **settings)
            made._create_connection = self._connect
            return made

        return super().do_open(connection, req, **options)

    def connection(self, url: urllib.parse.SplitResult, timeout: float) -> http.client.HTTPConnection:
        """For a request that `urllib` cannot make."""
        if url.scheme in urllib.request.getproxies() and not urllib.request.proxy_bypass(url.netloc):
            raise OSError("the environment names a proxy")
        kind = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        made: Any = kind(url.netloc, timeout=timeout)
        made._create_connection = self._connect
        return cast(http.client.HTTPConnection, made)

    def _connect(self, name: tuple[str, int], timeout: float, _source: object = None) -> socket.socket:
        found = socket.getaddrinfo(*name, type=socket.SOCK_STREAM)
        if len(found) == 1:
            return socket.create_connection(name, timeout)
        first = next((place + self._has_failed for place, it in enumerate(found) if it[4] == self._winner), 0)
        winner, self._winner = race([(it[0], it[4]) for it in found[first:] + found[:first]], timeout)
        self._has_failed = False
        winner.settimeout(timeout)
        return winner


def race(addresses: list[tuple[socket.AddressFamily, Any]], timeout: float) -> tuple[socket.socket, object]:
    deadline, failure = time.monotonic() + timeout, OSError("the name has no address")
    with selectors.DefaultSelector() as attempts, contextlib.ExitStack() as sockets:
        while addresses or attempts.get_map():
            if addresses:
                family, address = addresses.pop(0)
                try:
                    attempt = sockets.enter_context(socket.socket(family))
                    attempt.setblocking(False)
                    with contextlib.suppress(BlockingIOError):
                        attempt.connect(address)
                except OSError as error:
                    failure = error
                    continue
                attempts.register(attempt, selectors.EVENT_WRITE, (attempt, address))
            if (left := deadline - time.monotonic()) <= 0:
                raise TimeoutError("timed out")
            for key, _ in attempts.select(min(left, HEAD_START) if addresses else left):
                attempt, address = key.data
                attempts.unregister(attempt)
                if not (code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return attempt.dup(), address
                failure = OSError(code, os.strerror(code))
    raise failure
