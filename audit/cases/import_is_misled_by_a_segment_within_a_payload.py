"""L92: the last payload in a single file poses as a sealed segment. Its import exits with 0, having sent only the record in that."""

import struct
import sys
import zlib

from harness import ROOT, Node, make
from importing import holds_just, run_import, stopped_node_with


def guarded(offset: int, fields: bytes) -> bytes:
    return struct.pack(">I", zlib.crc32(fields, offset)) + fields


start, inner = 3 * 418 + 18 + 10, make()
pose = guarded(start, struct.pack(">II6x", start, len(inner)) + inner)
records_end = start + len(pose)
pose += bytes(54)
pose += guarded(start + len(pose), struct.pack(">16xQII36x", 1, 1, len(inner)))
pose += guarded(start + len(pose), struct.pack(">IIIB", records_end, 1, 1, 0))

payments = [make() for _ in range(3)]
payments.append(make(payload=pose))
(ROOT / "copy").write_bytes(stopped_node_with(payments).segments()[0].read_bytes())
node = Node("node").start()
sys.exit(0 if run_import(ROOT / "copy", node)[0] == 0 and holds_just(node, payments) else 1)
