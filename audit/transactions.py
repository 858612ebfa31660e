"""The format of docs/api.md. A transaction is bytes, and an ID is its hex."""

import hashlib
import os
import struct

from record import now


def wrap(payload, created_ms, parents=()):
    return struct.pack(">BQB", 1, created_ms, len(parents)) + b"".join(map(bytes.fromhex, parents)) + payload


def make(parents=(), size=400, created_ms=None):
    if created_ms is None:
        created_ms = max([int(now() * 1000), *map(stamp, parents)])
    return wrap(os.urandom(size), created_ms, parents)


def id_of(body):
    return body[1:9].hex() + hashlib.sha256(body).hexdigest()


def stamp(id):
    return int(id[:16], 16)


def parents_of(body):
    return [body[10 + 40 * number : 50 + 40 * number].hex() for number in range(body[9])]


def digest(ids):
    return {"count": len(ids), "sha256": hashlib.sha256(bytes.fromhex("".join(sorted(ids)))).hexdigest()}


def framed(bodies):
    return b"".join(struct.pack(">I", len(body)) + body for body in bodies)
