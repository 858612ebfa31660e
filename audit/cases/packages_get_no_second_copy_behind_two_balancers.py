"""N1605: With `copies` 2 and two balancers that each take the same two sound nodes in turn, no payment succeeds.

Before each batch a package asks the address for its status, which uses up one node's turn. So every batch goes to the
other. The payer is the balancers' only client. With --control they begin their turns at different nodes. It needs nginx.
"""

import shutil
import sys

import packages
from harness import CONTROL, ROOT, Node, free_address, is_listening, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
with tidewire.Submitter(sys.argv[1:], copies=2, patience=15) as submitter:
    error = submitter.submit(b"Ada pays Ben 10").exception()
    print(type(error).__name__ if error else "paid")
""",
    "typescript": """
import { Submitter } from "tidewire";
const submitter = new Submitter(process.argv.slice(2), { copies: 2, patienceMs: 15000 });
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
languages, one = packages.languages(), Node("one", listens=True).start()
two = Node("two", one).start()
need(until(lambda: one.is_ready() and two.is_ready()))
second = [two, one] if CONTROL else [one, two]
payers = {it: packages.start(it, SOURCES, balancer(one, two), balancer(*second)) for it in languages}
is_kept = True
for language, (process, lines) in payers.items():
    process.wait(60)
    need(lines(), f"the {language} program has failed")
    say(f"{language}: {lines()[0][0]}")
    is_kept &= lines()[0][0] == "paid"
sys.exit(0 if is_kept else 1)
