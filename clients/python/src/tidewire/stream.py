"""One request that carries batch after batch, in order, with none waiting for the answers to another."""

from __future__ import annotations

import contextlib
import http.client
import json
import socket
from collections.abc import Sequence

from .errors import NodeError
from .node import Json, Node, framed
from .transaction import Transaction

OPEN_TIMEOUT = 5.0
# The longest honest line names 64 parents.
LINE_BYTES_MAX = 1 << 20
WRITE_BYTES = 64 << 10
FAILURES = (OSError, http.client.HTTPException, ValueError, LookupError, TypeError)


class Stream:
    """It is made only once it has been seen to run both ways. A node of 0.2.1 has none, and many proxies let none through."""

    def __init__(self, node: Node, until_relayed: bool, tag: str | None) -> None:
        self._node, self._rest, self._count = node, b"", 0
        self.has_stalled = False
        self._answers: dict[int, Json] = {}
        # The node's last line, or what else has ended it.
        self._end: Json | NodeError | None = None
        with contextlib.ExitStack() as undo:
            try:
                connection = node.begin_stream(until_relayed, tag, OPEN_TIMEOUT)
                undo.callback(connection.close)
                self._socket: socket.socket = connection.sock
                self._response = undo.enter_context(connection.getresponse())
                self._write(bytes(4))
                if self._response.status != 200 or self._response.read1(2) != b"\n":
                    raise ValueError("there are no streams")
            except FAILURES as error:
                raise NodeError(f"{node.url}: {error}") from error
            self.close = undo.pop_all().close

    @property
    def has_ended(self) -> bool:
        return self._end is not None

    def send(self, batch: Sequence[Transaction], timeout: float) -> range:
        """Returns the indices of its answers. The timeout is of silence."""
        first, self._count = self._count, self._count + len(batch)
        if not self._end:
            try:
                self._socket.settimeout(timeout)
                self._write(framed(batch))
            except OSError as error:
                self._fail(error)
        return range(first, self._count)

    def receive(self, indices: range) -> list[Json]:
        for index in indices:
            while index not in self._answers and not self._end:
                try:
                    self._read()
                except FAILURES as error:
                    self._fail(error)
        answers, end = [self._answers.pop(index, None) for index in indices], self._end
        if isinstance(end, NodeError) and not all(answers):
            # A refusal would say that none is stored.
            raise NodeError(str(end), None if any(answers) else end.status)
        return [answer or (end if isinstance(end, dict) else {}) for answer in answers]

    def _write(self, data: bytes) -> None:
        chunk = b"%x\r\n%b\r\n" % (len(data), data)
        # The timeout is for the whole of each call.
        for at in range(0, len(chunk), WRITE_BYTES):
            self._socket.sendall(chunk[at : at + WRITE_BYTES])

    def _read(self) -> None:
        piece = self._response.read1(1 << 16)
        *lines, self._rest = (self._rest + piece).split(b"\n")
        if not piece or len(self._rest) > LINE_BYTES_MAX:
            raise ValueError("the stream has ended")
        for line in json.loads(b"[%b]" % b",".join(lines)):
            if "index" not in line:
                refusal = NodeError(f"{self._node.url}: {line['status']} {line['detail']}", line["status"])
                self._end = line if line["code"] == "busy" else refusal
            elif 0 <= line["index"] < self._count:
                self._answers[line["index"]] = line

    def _fail(self, error: Exception) -> None:
        self._node.move_on()
        self.has_stalled = isinstance(error, TimeoutError)
        self._end = NodeError(f"{self._node.url}: {error}")
