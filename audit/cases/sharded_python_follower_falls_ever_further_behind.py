"""T247: T217 is fixed only for the whole feed: Python's follower of one shard in eight falls ever further behind at the peak.

It reads over HTTPS from 200 ms away, there and back. In the control `watch` reads that shard. It needs nginx.
"""

import os
import sys
import time

from delay import Line
from harness import (
    BINARY,
    CONTROL,
    HOST,
    ROOT,
    Node,
    free_address,
    id_of,
    is_listening,
    make,
    need,
    run,
    say,
    spawn,
    until,
)

FOLLOWER = """
import tidewire
for page in tidewire.Follower(tidewire.nodes_from_environment(), shard=(0, 8)):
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
line.delay_s = 0.1
settings = {
    "TIDEWIRE_API": f"https://{line.address}",
    "SSL_CERT_FILE": f"{ROOT}/pem",
    "PYTHONPATH": "clients/python/src",
}
command = (
    [BINARY, "watch", "--quiet", "--shard", "0/8", "--format", "hex"] if CONTROL else [sys.executable, "-Bc", FOLLOWER]
)
spawn(*command, env={**os.environ, **settings}, stdout=seen.open("w"))
node.pay(next(it for it in iter(make, None) if int(id_of(it)[-8:], 16) % 8 == 0))
need(until(lambda: seen.stat().st_size, 20), "the follower has not begun")
began, line_size, count = time.monotonic(), seen.stat().st_size, 1
for tick in range(1, 701):
    count += sum(int(id_of(it)[-8:], 16) % 8 == 0 for it in node.accept([make() for _ in range(700)]))
    time.sleep(max(0, began + tick / 10 - time.monotonic()))
    behind_s = (count - seen.stat().st_size // line_size) / 875
    if tick % 100 == 0:
        say(f"the follower is {behind_s:.1f} s behind")
sys.exit(int(behind_s > 10))
