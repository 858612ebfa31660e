"""H128: journald stalls, and its socket is full. The node hangs at its next line. It must go on, and once the journal reads
again, that line must come with its fields.

In the control the socket has room.
"""

import contextlib
import socket
import struct
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, make, need, say, spawn, until


def fields_of(record: bytes) -> dict[str, str]:
    fields: dict[str, str] = {}
    while record:
        line, record = record.split(b"\n", 1)
        name, is_plain, value = line.partition(b"=")
        if not is_plain:
            end: int = 8 + struct.unpack_from("<Q", record)[0]
            value, record = record[8:end], record[end + 1 :]
        fields[name.decode()] = value.decode()
    return fields


def read() -> list[dict[str, str]]:
    records: list[bytes] = []
    with contextlib.suppress(TimeoutError):
        while True:
            records.append(journal.recv(1 << 16))
    return [fields_of(it) for it in records if it]


Node.timeout_s = 4
journal, filler = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
journal.bind(path := str(ROOT / "socket"))
journal.settimeout(1.5)
node = Node("node", "--log-format", "journal")
node.environment.update(LD_PRELOAD=compile_library("other_journal"), JOURNAL=path)
need(until(node.start().is_ready))
need(read(), "nothing came to the journal")
with contextlib.suppress(BlockingIOError):
    while not CONTROL:
        filler.sendto(b"", socket.MSG_DONTWAIT, path)
spawn(BINARY, "peers", "ban", "127.9.9.9", "--api", node.api, stderr=subprocess.DEVNULL)
time.sleep(2.5)
answer: str | None = node.submit(make())
bans = [it for it in read() if "127.9.9.9" in str(it)]
say(f"a submission: {answer}; the journal then gets {bans}")
sys.exit(int(answer != "accepted" or [(it["PRIORITY"], it["SYSLOG_IDENTIFIER"]) for it in bans] != [("6", "tidewire")]))
