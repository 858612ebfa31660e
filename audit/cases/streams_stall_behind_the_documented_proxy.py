"""H1419: Behind the nginx block of docs/operating.md, streams of submissions stall with no fault, if the node is on another machine.

nginx does not resume a blocked write of a request once the answer has begun. Loopback's huge packets and buffers hide that, so here
those from nginx to the node have 1,500 bytes. `submit` and each package send 30,000 payments, which takes seconds by batches. They have 40 s.
With --control the proxy lets no stream through. It needs nginx.
"""

import os
import pathlib
import re
import shutil
import subprocess
import sys
import time

import harness
import packages
from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, need, say, spawn, until

COUNT, TIME_MAX = 30_000, 40
SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    for it in [submitter.submit(f"python {number}".encode().ljust(400)) for number in range(int(sys.argv[2]))]:
        print(it.result())
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter([process.argv[2]], { until: "accepted" });
const pay = (_, number) => submitter.submit(Buffer.from(`typescript ${number}`.padEnd(400))).then((it) => it.result);
for (const it of Array.from({ length: Number(process.argv[3]) }, pay)) console.log(await it);
""",
}

# There is no registry to be reached afterwards.
if "TIDEWIRE_PACKAGE" not in os.environ:
    os.environ["TIDEWIRE_PACKAGE"] = shutil.copytree(packages.typescript() / "node_modules/tidewire", f"{ROOT}-package")
    os.environ["PACKAGE_IS_A_COPY"] = "1"
harness.isolate()
harness.run("ip route add local 127.30.0.9 dev lo table local mtu 1500 advmss 1460")
languages = packages.languages()
if "PACKAGE_IS_A_COPY" in os.environ:
    shutil.rmtree(os.environ["TIDEWIRE_PACKAGE"])
need(program := shutil.which("nginx"), "there is no nginx")

node, address = Node("node"), free_address()
node.api = "127.30.0.9:7401"
node.start()
block = re.findall(r"(?s)```nginx\n(.*?)```", pathlib.Path("docs/operating.md").read_text())[0]
block = re.sub(r"\s*ssl_certificate.*", "", block).replace("443 ssl", address).replace("127.0.0.1:7401", node.api)
if CONTROL:
    block = re.sub(r"location = /v1/submissions {[^}]*}", "location = /v1/submissions { return 404; }", block)
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"user root; daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {block} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: is_listening(address), 10), "nginx did not start")


def start(client: str) -> packages.Program:
    if client in languages:
        return packages.start(client, SOURCES, address, COUNT, stderr=subprocess.DEVNULL)
    lines, ids = ROOT / "lines", ROOT / "ids"
    lines.write_text("".join(f"submit {number}".ljust(400) + "\n" for number in range(COUNT)))
    run = spawn(BINARY, "submit", "--api", address, "--format", "lines", lines, stdout=ids.open("w"))
    return run, lambda: [it.split() for it in ids.read_text().splitlines()]


is_kept = True
for client in ["submit", *languages]:
    (run, lines), began = start(client), time.time()
    until(lambda run=run: run.poll() is not None, TIME_MAX)
    accepted = sum(len(it[0]) == 80 for it in lines())
    say(f"{client}: {accepted} of {COUNT} were accepted in {time.time() - began:.1f} s")
    run.kill()
    is_kept &= accepted == COUNT
need(node.is_ready(), "the node is not ready")
sys.exit(0 if is_kept else 1)
