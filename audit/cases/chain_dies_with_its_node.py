"""N90: A node accepts a chain of 30 and dies. Another names one missing parent at a time, and the wallets give up on the next payment.

The two nodes have no link, as if the first had died before it could relay anything. Each wallet must get its 31st payment,
and so all of the chain, accepted by the second. $WALLET is another wallet.py. Run it from the repository's root.
"""

import concurrent.futures
import os
import pathlib
import subprocess
import sys
from collections.abc import Callable

from harness import BINARY, ROOT, Node, need, say

NODE, WALLET = (pathlib.Path(BINARY).with_name(f"payments-{it}") for it in ["node", "wallet"])


def run(api: str, *words: object, given: bytes = b"") -> bytes:
    environment = {**os.environ, "TIDEWIRE_API": api, "TIDEWIRE_OUTBOX": str(ROOT / "outbox")}
    return subprocess.run(list(map(str, words)), input=given, env=environment, stdout=subprocess.PIPE, check=False).stdout


def by_python(api: str, parents: list[str]) -> bytes:
    return run(api, sys.executable, os.environ.get("WALLET", "examples/wallet.py"), "by Python", *parents)


def by_submit(api: str, parents: list[str]) -> bytes:
    return run(api, BINARY, "submit", "--quiet", *(f"--parent={it}" for it in parents), given=b"by submit")


def by_the_payments_wallet(api: str, parents: list[str]) -> bytes:
    terms = ["--key", ROOT / "alice", "--to", keys["bank"], "--amount", 5, "--sponsor-key", ROOT / "bank"]
    return run(api, NODE, "submit", "--quiet", "--whole", given=run(api, WALLET, "pay", *terms, *(f"--parent={it}" for it in parents)))


def survives(pay: Callable[[str, list[str]], bytes], first: Node, second: Node) -> bool:
    chain: list[str] = []
    for _ in range(30):
        chain.append(pay(first.api, chain[-1:]).decode().strip())
    need(all(chain), "the first node did not accept the chain")
    first.kill()
    chain.append(pay(second.api, chain[-1:]).decode().strip())
    held = sum(map(second.holds, filter(None, chain)))
    say(f"{pay.__name__}: the second node holds {held} of 31")
    return held == 31


keys = {name: run("", WALLET, "new-key", ROOT / name).decode().strip() for name in ["bank", "alice"]}
(ROOT / "sponsors").write_text(keys["bank"])
firsts, seconds = (
    [Node("node").start(), Node("node").start(), Node("node", program=NODE).start("--rule-file", ROOT / "sponsors")] for _ in range(2)
)
with concurrent.futures.ThreadPoolExecutor() as pool:
    sys.exit(not all(list(pool.map(survives, [by_python, by_submit, by_the_payments_wallet], firsts, seconds))))
