"""H1419: An operator still runs the nginx block of 0.3.0, which lets streams through and stalls them once the node has paused.

A gateway that pings first, as the API's page says, must learn that it has to send batches. One that does not must be served, and be told
within 15 s once its stream has stalled. In the control there is no proxy. It needs nginx.
"""

import contextlib
import http.client
import json
import shutil
import signal
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, framed, free_address, is_listening, make, need, say, spawn, until

COUNT = 40_000
need(program := shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin"), "there is no nginx")
node, address = Node("node").start(), free_address()
block = f"""server {{
    listen {address}; proxy_http_version 1.1; proxy_set_header X-Forwarded-For $remote_addr; proxy_buffering off; proxy_read_timeout 1h;
    location = /v1/submissions {{ proxy_pass http://{node.api}; proxy_request_buffering off; client_max_body_size 0; }}
}}"""
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {block} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: is_listening(address), 10), "nginx did not start")


class Stream:
    def __init__(self, timeout_s: int) -> None:
        connection = http.client.HTTPConnection(node.api if CONTROL else address, timeout=timeout_s)
        connection.putrequest("POST", "/v1/submissions")
        connection.putheader("Transfer-Encoding", "chunked")
        connection.endheaders()
        self.line, self.answers = connection.sock, connection.getresponse()

    def write(self, data: bytes) -> None:
        with contextlib.suppress(OSError):
            self.line.sendall(b"%x\r\n%b\r\n" % (len(data), data))

    def read(self) -> bytes:
        with contextlib.suppress(OSError):
            return self.answers.readline()
        return b""


asking = Stream(3)
asking.write(bytes(4))
say("the ping has", "an answer" if (is_open := asking.read() == b"\n") else "no answer")

trusting, payments = Stream(15), [make() for _ in range(COUNT)]
trusting.write(framed([make()]))
is_served = b"accepted" in trusting.read()
node.process.send_signal(signal.SIGSTOP)
threading.Thread(target=trusting.write, args=[framed(payments)], daemon=True).start()
time.sleep(0.5)
node.process.send_signal(signal.SIGCONT)
lines: list[dict[str, object]] = []
while len(lines) < COUNT and (line := trusting.read()):
    lines.append(json.loads(line))
accepted = sum(it["code"] == "accepted" for it in lines)
say(f"{accepted} of {COUNT} were accepted, and the last line is {lines[-1:]}")
is_told = bool(lines) and "index" not in lines[-1] and node.status()["transactions"] == 1 + accepted
sys.exit(0 if is_open == CONTROL and is_served and (len(lines) == COUNT or is_told) else 1)
