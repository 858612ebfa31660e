"""N1605: Two balancers each take a sound node and a busy one in turn, and every batch goes to the busy one.

N1411 was mended only for silence, and one address. After each move, a status uses up the sound node's turn. The payer
is the balancers' only client. With --control it knows only one of them. It needs nginx.
"""

import shutil
import subprocess
import sys

import packages
from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter(sys.argv[1:], until="accepted", patience=15) as submitter:
    error = submitter.submit(b"Ada pays Ben 10").exception()
    print(type(error).__name__ if error else "paid")
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(2), { until: "accepted", patienceMs: 15000 });
const { result } = await submitter.submit(Buffer.from("Ada pays Cy 4"));
console.log(await result.then(() => "paid", (error) => error.name));
""",
}


def balancer(*nodes: Node) -> str:
    address, folder = free_address(), ROOT / f"nginx-{free_address()[-5:]}"
    folder.mkdir()
    servers = "".join(f"server {it.api};" for it in nodes)
    folders = "".join(f"{it}_temp_path {folder}/{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    block = f"upstream nodes {{ {servers} }} server {{ listen {address}; location / {{ proxy_pass http://nodes; }} }}"
    process = f"daemon off; master_process off; pid {folder}/pid; events {{}}"
    (folder / "nginx.conf").write_text(f"{process} http {{ access_log off; {folders} {block} }}")
    spawn(program, "-p", folder, "-c", folder / "nginx.conf", "-e", folder / "log")
    need(until(lambda: is_listening(address), 10), "nginx did not start")
    return address


need(program := shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin"), "there is no nginx")
languages, sound = packages.languages(), Node("sound").start()
# No peer has told it the time.
busy = Node("busy", "--seed", free_address()).start()
need(busy.submit(make()) == "busy")


def balancers() -> list[str]:
    return [balancer(sound, busy) for _ in range(1 if CONTROL else 2)]


payers = {it: packages.start(it, SOURCES, *balancers()) for it in languages}
command = [BINARY, "submit", "-q", "--patience=15s", *(f"--api={it}" for it in balancers())]
status = subprocess.run(command, input=b"Ada pays Di 2", capture_output=True, timeout=60, check=False).returncode
say(f"submit: status {status}")
is_kept = status == 0
for language, (process, lines) in payers.items():
    process.wait(60)
    need(lines(), f"the {language} program has failed")
    say(f"{language}: {lines()[0][0]}")
    is_kept &= lines()[0][0] == "paid"
sys.exit(0 if is_kept else 1)
