"""T217: Python's follower cannot read the peak over HTTPS from 100 ms away, there and back. In the control `watch` does. It needs nginx."""

import os
import sys
import time

from delay import Line
from harness import BINARY, CONTROL, HOST, ROOT, Node, free_address, is_listening, make, need, run, say, spawn, until

FOLLOWER = """
import tidewire
for page in tidewire.Follower(tidewire.nodes_from_environment()):
    print(end="".join(f"{it.id}\\n" for it in page.transactions), flush=True)
"""
os.environ["PATH"] += ":/usr/sbin"
node, front, seen = Node("node").start(), free_address(), ROOT / "seen"
run(
    f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {ROOT}/key -out {ROOT}/pem -subj /CN=relay"
    f" -addext subjectAltName=IP:{HOST} -addext basicConstraints=CA:FALSE"
)
folders = " ".join(f"{it}_temp_path {ROOT}/spool;" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
(ROOT / "nginx").write_text(f"""daemon off; master_process off; pid {ROOT}/pid; events {{}}
http {{ access_log off; {folders} server {{
    listen {front} ssl; ssl_protocols TLSv1.3; ssl_certificate {ROOT}/pem; ssl_certificate_key {ROOT}/key;
    location / {{ proxy_pass http://{node.api}; proxy_http_version 1.1; proxy_buffering off; }}
}} }}""")
spawn("nginx", "-e", ROOT / "nginx.log", "-c", ROOT / "nginx")
need(until(lambda: is_listening(front)))
line = Line(lambda: front)
line.delay_s = 0.05
settings = {"TIDEWIRE_API": f"https://{line.address}", "SSL_CERT_FILE": f"{ROOT}/pem", "PYTHONPATH": "clients/python/src"}
command = [BINARY, "watch", "--quiet", "--format", "hex"] if CONTROL else [sys.executable, "-Bc", FOLLOWER]
spawn(*command, env={**os.environ, **settings}, stdout=seen.open("w"))
node.pay(make())
need(until(lambda: seen.stat().st_size, 20), "the follower has not begun")
began, line_size = time.monotonic(), seen.stat().st_size
for tick in range(1, 501):
    node.accept([make() for _ in range(700)])
    time.sleep(max(0, began + tick / 10 - time.monotonic()))
    behind_s = (700 * tick - seen.stat().st_size // line_size) / 7000
    if tick % 100 == 0:
        say(f"the follower is {behind_s:.1f} s behind")
sys.exit(int(behind_s > 10))
