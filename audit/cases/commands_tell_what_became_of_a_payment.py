"""W1260: `pay` and `revoke` meet a signal, an output that fails, a node that gives no status, and a register that is torn or
cannot be written. Each must end with a true status, and name whatever may spread.
"""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from harness import BINARY, ROOT, Gateway, Node, free_address, isolate, need, run, say, spawn, until
from sponsoring import OWNER, OWNER_KEY, TOKEN, Sponsor, tidewire

wrong: list[str] = []


def check(what: str, is_right: object, said: object) -> None:
    if not is_right:
        say("wrong:", what, said)
        wrong.append(what)


def command(*words: object, **options: Any) -> "subprocess.CompletedProcess[str]":
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "input": "1: rent\n", **options}
    return subprocess.run([BINARY, *map(str, words)], text=True, timeout=60, check=False, **options)


def names_a_held_one(text: str) -> bool:
    return until(lambda: any(node.get(it) == 200 for it in re.findall("[0-9a-f]{80}", text)), 5)


def revoke(sponsor: Sponsor, *apis: str, key: Path = OWNER_KEY) -> list[object]:
    return ["revoke", "--owner-key", key, "--sponsor", sponsor.key, "--api", ",".join(apis), "--patience", "1s"]


isolate()
tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
node = Node("node", "--owner", OWNER).start()
bank, others = Sponsor("bank").start(node.api), [Sponsor(f"other-{it}") for it in range(4)]
pay = ["pay", "--payer-key", ROOT / "payer.key", "--owner", OWNER, "--sponsor-token-file", ROOT / "token"]
pay += ["--sponsor", f"{free_address()},{bank.address}", "--api", node.api]

(ROOT / "terms").write_text("2: rent")
node.process.send_signal(signal.SIGSTOP)
paying = spawn(BINARY, *pay, ROOT / "terms", stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
time.sleep(2)
paying.terminate()
said = paying.communicate(timeout=10)[1]
node.process.send_signal(signal.SIGCONT)
check("pay at a signal", paying.returncode == -signal.SIGTERM and names_a_held_one(said), said)

reader, writer = os.pipe()
os.close(reader)
for name, words in ("pay", pay), ("revoke", revoke(others[0], node.api)):
    done = command(*words, stdout=writer)
    check(f"{name} into a closed pipe", done.returncode == 3 and names_a_held_one(done.stderr), done)
for words in [*pay, "--print"], [*revoke(others[0], node.api), "--print-for", "now"]:
    check(f"{words[0]} prints into a closed pipe", (done := command(*words, stdout=writer)).returncode == 3, done)
done = command("watch", "--api", node.api, "--no-follow", "--format", "lines")
check("terms as lines", sorted(done.stdout.splitlines()) == ["1: rent", "2: rent"], done)

slow = Gateway(node, lambda line: time.sleep(20 if "/v1/status" in line else 0))
done = command(*revoke(others[1], node.api, slow.api))
check("a node that gives no status", done.returncode == 3 and slow.api in done.stderr, done)
check("a node that is not running", (done := command(*revoke(others[1], node.api, free_address()))).returncode == 0, done)
done = command("grant", "--owner-key", OWNER_KEY, "--sponsor", others[1].key, "--rate", "100kB")
check("a grant to a revoked key", done.returncode == 0 and "has been revoked" in done.stderr, done)

register = Path(f"{OWNER_KEY}.register")
register.write_text(register.read_text() + "0123456")
for _ in range(2):
    check("a torn register", (done := command(*revoke(others[2], node.api))).returncode == 0, done)

(copy := ROOT / "read-only").mkdir()
run(f"cp {OWNER_KEY} {register} {copy}")
run(f"mount --bind -o ro {copy} {copy}")
done = command(*revoke(others[3], node.api, key=copy / OWNER_KEY.name))
run(f"umount {copy}")
check("a register that is read-only", done.returncode == 0 and "is void" in done.stdout and "add this" in done.stderr, done)

secret = OWNER_KEY.read_text().strip()
done = command("grant", "--owner-key", OWNER_KEY, "--sponsor", secret, "--rate", "100kB")
check("a secret key as an argument", done.returncode == 2 and secret[-20:] not in done.stderr, done.returncode)
need(node.is_ready())
done = command("digest", "--api", node.api, "--from", "10m ago", "--to", "now")
check("a digest until now", done.returncode == 0 and done.stdout.split()[1] != "0", done)
done = command("digest", "--api", node.api, "--api-token-file", ROOT / "none")
check("a digest that cannot be asked for", done.returncode == 3, done)
sys.exit(int(bool(wrong)))
