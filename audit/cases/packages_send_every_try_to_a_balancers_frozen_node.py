"""N1411: Behind nginx, which takes two nodes in turn, a package gets nothing through while one of them is frozen.

After a try that had no answer it asks for the status, which the sound node gets, and then sends the payment, which the
frozen one gets. That repeats until the patience of 60 s is over. `submit` gets through. With --control the balancer has
two sound nodes beside the frozen one. It needs nginx.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

import packages
from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter([sys.argv[1]], until="accepted") as submitter:
    error = submitter.submit(b"python").exception()
    print(type(error).__name__ if error else "accepted")
""",
    "typescript": """
import { Submitter } from "tidewire";
const { result } = await new Submitter([process.argv[2]], { until: "accepted" }).submit(Buffer.from("typescript"));
console.log(await result.then(() => "accepted", (error) => error.constructor.name));
""",
}

os.environ["PATH"] += ":/usr/sbin"
need(program := shutil.which("nginx"), "there is no nginx")
languages, sound = packages.languages(), Node("sound", listens=True).start()
nodes = [sound, *(Node("other", sound).start() for _ in range(2 if CONTROL else 1))]
need(until(lambda: all(it.is_ready() for it in nodes)))

# Each client has a balancer to itself.
addresses = {it: free_address() for it in [*languages, "submit"]}
servers = "".join(f"server {it.api};" for it in nodes)
manner = "proxy_http_version 1.1; proxy_buffering off; proxy_read_timeout 1h;"
sites = "".join(
    f"upstream {name} {{ {servers} }} server {{ listen {address}; location / {{ proxy_pass http://{name}; }} }}"
    for name, address in addresses.items()
)
folders = "".join(f"{it}_temp_path {ROOT}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
process = f"daemon off; master_process off; pid {ROOT}/pid; events {{}}"
(ROOT / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {manner} {sites} }}")
spawn(program, "-p", ROOT, "-c", ROOT / "nginx.conf", "-e", ROOT / "nginx.log")
need(until(lambda: all(map(is_listening, addresses.values())), 10), "nginx did not start")

nodes[1].process.send_signal(signal.SIGSTOP)
began, is_kept = time.time(), True
payers = {it: packages.start(it, SOURCES, addresses[it]) for it in languages}
words = [BINARY, "submit", "--api", addresses["submit"]]
run = subprocess.run(words, input=b"submit", capture_output=True, check=False)
say(f"submit exited with {run.returncode} after {time.time() - began:.0f} s")
for language, (payer, lines) in payers.items():
    payer.wait(150)
    need(lines(), f"the {language} program has failed")
    say(f"{language}: {lines()[0][0]} after {time.time() - began:.0f} s")
    is_kept &= lines() == [["accepted"]]
sys.exit(0 if is_kept else 1)
