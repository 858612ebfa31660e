"""H531: A name's first address is dead, refuses, or accepts and never answers. A node serves at the second.

Commands, packages and the bridge must get through, over IPv4 and IPv6. Where the first hangs, that is asked of those that
try again, but for TypeScript, whose `fetch` cannot be told which address to use.
"""

import atexit
import itertools
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import packages
from bridging import BRIDGE, Legacy, carriers, payment
from harness import BINARY, ROOT, Node, Proxy, isolate, make, now, run, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
tidewire.Submitter([sys.argv[1]], until="accepted", patience=20).submit(b"python").result()
""",
    "typescript": """
import { Submitter } from "tidewire";
await (await new Submitter([process.argv[2]], { until: "accepted" }).submit(new TextEncoder().encode("typescript"))).result;
""",
}
NAMES = {"four": ["127.0.0.2", "127.0.0.3"], "six": ["fd00::2", "fd00::3"], "both": ["fd00::2", "127.0.0.3"]}
KEPT: list[socket.socket] = []


def listen(host: str, port: int, backlog: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    KEPT.append(socket.create_server((host, port), family=family, backlog=backlog))
    return KEPT[-1]


class Second(Proxy):
    def __init__(self, host: str, port: int, target: str) -> None:
        self.server, self.choose, self.sockets = listen(host, port, 100), lambda: target, []
        threading.Thread(target=self.serve, daemon=True).start()


def address_of(name: str, port: int, fault: str, target: str) -> str:
    first, second = (str(it[4][0]) for it in socket.getaddrinfo(name, port, type=socket.SOCK_STREAM))
    if fault != "refuses":
        listen(first, port, 0 if fault == "dead" else 100)
    if fault == "dead":
        # With its queue full, the system answers no further connection.
        KEPT.append(socket.create_connection((first, port)))
    Second(second, port, target)
    return f"{name}:{port}"


def succeeds(*words: str) -> bool:
    try:
        return subprocess.run([BINARY, *words], input=b"command", capture_output=True, timeout=60, check=False).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def failures(port: int, name: str, fault: str) -> list[str]:
    node, legacy = nodes[port], legacies[port]
    id, api = node.pay(make(payload=b"")), address_of(name, port, fault, node.api)
    old = address_of(name, port + 100, "dead" if fault == "hangs" else fault, legacy.address)
    token = node.folder / "admin-token"
    spawn(BRIDGE, "run", "--api", api, "--api-token-file", token, "--legacy", old, stderr=subprocess.DEVNULL)
    legacy.pay(bridged := payment(now()))
    commands = [["get", id], ["lookup", id], ["watch", "--no-follow"], ["submit"], *([["status"]] * (fault != "hangs"))]
    failed = [words[0] for words in commands if not succeeds(*words, "--api", api)]
    for language in ["python"] if fault == "hangs" else languages:
        program = packages.start(language, SOURCES, api)[0]
        failed += [] if until(lambda it=program: it.poll() is not None, 60) and program.poll() == 0 else [language]
    failed += [] if until(lambda: carriers(node, bridged), 60, 0.2) else ["bridge"]
    say(f"{name}, whose first address {fault}:", failed or "all got through")
    return failed


if "IS_ISOLATED" not in os.environ:
    # The package is built while there is a network to get its tools from.
    built = str(packages.typescript() / "node_modules" / "tidewire")
    environment = {**os.environ, "IS_ISOLATED": "1", "TIDEWIRE_PACKAGE": built}
    sys.exit(subprocess.run(["unshare", "-Urnm", sys.executable, *sys.argv], env=environment, check=False).returncode)
isolate()
for host in "fd00::2", "fd00::3":
    run(f"ip address add {host}/128 dev lo nodad")
# Without one, a lookup that asks only for the machine's families finds no address of IPv4.
run("ip address add 10.0.0.1/32 dev lo")
(ROOT / "hosts").write_text("".join(f"{host} {name}\n" for name, hosts in NAMES.items() for host in hosts))
run(f"mount --bind {ROOT}/hosts /etc/hosts")
atexit.register(run, "umount /etc/hosts")
languages = packages.languages()
trials = [(port, *it) for port, it in enumerate(itertools.product(NAMES, ["dead", "refuses", "hangs"]), 7000)]
nodes = {port: Node("node").start() for port, _, _ in trials}
legacies = {port: Legacy() for port, _, _ in trials}
with ThreadPoolExecutor(len(trials)) as pool:
    sys.exit(1 if any(list(pool.map(lambda trial: failures(*trial), trials))) else 0)
