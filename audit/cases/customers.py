"""Requests with a customer's token."""

import http.client
import pathlib
import socket

from harness import ROOT, Node


def token(name: str) -> str:
    return f"token-of-{name}-0123456789"


def customers_file(**settings: str) -> pathlib.Path:
    (ROOT / "customers").write_text(
        "".join(f'[{name}]\ntoken = "{token(name)}"\n{more}\n' for name, more in settings.items())
    )
    return ROOT / "customers"


def head(name: str, path: str, length: int = 0) -> bytes:
    words = (
        f"{'POST' if length else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token(name)}\r\n"
    )
    return f"{words}Content-Length: {length}\r\n\r\n".encode()


def answer(client: socket.socket) -> tuple[int, bytes]:
    response = http.client.HTTPResponse(client)
    response.begin()
    return response.status, response.read()


def call(node: Node, name: str, path: str, body: bytes = b"") -> tuple[int, bytes]:
    with node.connect() as client:
        client.sendall(head(name, path, len(body)) + body)
        return answer(client)
