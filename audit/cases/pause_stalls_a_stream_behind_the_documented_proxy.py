"""H1419: Behind the nginx block of docs/operating.md, on one machine, a stream of submissions stops for good once the node has been slow to read.

nginx does not resume a blocked write of a request once the answer has begun. The node is paused for half a second while a gateway
sends 40,000 payments and reads their answers. With --control it is not paused, and the gateway sends 7,000 a second. It needs nginx.
"""

import contextlib
import http.client
import pathlib
import re
import shutil
import signal
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, framed, free_address, is_listening, make, need, say, spawn, until

COUNT, SILENCE = 40_000, 20
need(program := shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin"), "there is no nginx")
node, address = Node("node").start(), free_address()
block = re.findall(r"(?s)```nginx\n(.*?)```", pathlib.Path("docs/operating.md").read_text())[0]
block = re.sub(r"\s*ssl_certificate.*", "", block).replace("443 ssl", address).replace("127.0.0.1:7401", node.api)
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {block} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: is_listening(address), 10), "nginx did not start")

connection = http.client.HTTPConnection(address, timeout=SILENCE)
connection.putrequest("POST", "/v1/submissions")
connection.putheader("Transfer-Encoding", "chunked")
connection.endheaders()
line, payments = connection.sock, [make() for _ in range(COUNT)]


def write(data: bytes) -> None:
    line.sendall(b"%x\r\n%b\r\n" % (len(data), data))


def send() -> None:
    with contextlib.suppress(OSError):
        for at in range(0, COUNT, 100):
            write(framed(payments[at : at + 100]))
            time.sleep(0.014 if CONTROL else 0)


try:
    answers = connection.getresponse()
    write(bytes(4))
    is_open = answers.status == 200 and answers.readline() == b"\n"
except OSError:
    is_open = False
if not is_open:
    say("the proxy lets no stream through, so clients send batches")
    sys.exit(0)

if not CONTROL:
    node.process.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, node.process.send_signal, [signal.SIGCONT]).start()
threading.Thread(target=send, daemon=True).start()
count = 0
with contextlib.suppress(OSError):
    while count < COUNT and answers.readline():
        count += 1
status = node.status()
say(f"{count} of {COUNT} were answered. The node holds {status['transactions']}, and its `busy` is {status['busy']}")
sys.exit(0 if count == COUNT else 1)
