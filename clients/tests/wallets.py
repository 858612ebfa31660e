"""Both packages' wallets must pass the vectors, and do the same among real sponsors. wallets.js must lie in the working folder.

The revoked sponsor asks a node that has no link, so it goes on endorsing, as one does until the news reaches it.
"""

import json
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import sponsoring
import tidewire
from harness import Node, free_address, say
from sponsoring import OWNER, OWNER_KEY, SHOP, TOKEN
from tidewire import Signer, Transaction, Wallet

VECTORS = json.loads((Path(__file__).parents[2] / "crates/grants/vectors.json").read_text())
SECRET, PAYER = "tidewire-secret-" + VECTORS["keys"]["payer"]["secret"], VECTORS["keys"]["payer"]["public"]


def failure(call: Callable[[], object]) -> str:
    try:
        return str(call())
    except (tidewire.TidewireError, ValueError) as error:
        return type(error).__name__.replace("Value", "Range")


def in_hex(raw: bytes | None) -> str | None:
    return None if raw is None else raw.hex()


def vectors() -> dict[str, Any]:
    signer = Signer(SECRET, owner=VECTORS["keys"]["owner"]["public"], network=VECTORS["network"]["name"])
    read = (Transaction(bytes.fromhex(it["bytes"])) for it in VECTORS["payments"] + VECTORS["revocations"])
    request = bytes.fromhex(VECTORS["keys"]["sponsor"]["public"]), bytes.fromhex(VECTORS["request"]["body"])
    return {
        "drafts": [
            signer.draft(bytes.fromhex(it["terms"]), it["parents"], it["created_ms"]).hex()
            for it in VECTORS["payments"]
        ],
        "read": [[it.id, in_hex(it.terms), in_hex(it.payer)] for it in read],
        "signature": signer.sign_request(*request).hex(),
    }


def by_python(submitter: tidewire.Submitter) -> dict[str, Any]:
    wallet = Wallet(signer, [nowhere, sound.address])
    burst = wallet.endorse_all((b"%d" % number, ()) for number in range(600))
    accepted = [it.result() for it in [submitter.submit_transaction(it) for it in burst if isinstance(it, Transaction)]]
    with ThreadPoolExecutor(50) as pool:
        own = sum(pool.map(lambda it: wallet.endorse(it).terms == it, [b"call %d" % number for number in range(200)]))
    voided = Wallet(signer, [revoked.address]).endorse(b"void")
    stamp = voided.created_ms
    *_, page = tidewire.Follower([node.api], follow=False)
    return {
        "vectors": vectors(),
        "own": own,
        "burst": len(set(accepted)),
        "void": failure(submitter.submit_transaction(voided).result),
        "lookup": tidewire.Node(node.api).look_up([voided.id])[0].state,
        "covered": [any(it.covers(id) for it in page.voids) for id in (voided.id, accepted[0])],
        "digest": any(it.covers(voided.id) for it in tidewire.Node(node.api).digest(stamp, stamp + 1, gaps=True).voids),
        "moved": in_hex(Wallet(signer, [revoked.address, sound.address]).pay(submitter, b"child", [voided.id]).payer),
        "stuck": failure(lambda: Wallet(signer, [revoked.address], patience=0.3).pay(submitter, b"stuck")),
        "stranger": failure(lambda: Wallet(stranger, [sound.address]).endorse(b"new")),
        "token": in_hex(Wallet(stranger, [tidewire.Sponsor(sound.address, TOKEN)]).endorse(b"new").payer),
        "elsewhere": failure(
            lambda: Wallet(Signer(SECRET, owner=OWNER, network="trial"), [sound.address]).endorse(b"")
        ),
        "swapped": [failure(lambda: Signer(PAYER, owner=OWNER)), failure(lambda: Signer(SECRET, owner=SECRET))],
        "huge": failure(lambda: wallet.endorse(bytes(65_400))),
        "down": failure(lambda: Wallet(signer, [nowhere], patience=0).endorse(b"down")),
    }


node, cut_off = (Node(name, "--owner", OWNER).start() for name in ["node", "cut-off"])
customers = f'{SHOP}[alice]\nkeys = ["{PAYER}"]\nper-minute = 10_000\n'
# The burst is some 15 slices of its budget.
sound = sponsoring.Sponsor("sound", customers, rate="200kB").start(node.api)
revoked, nowhere = sponsoring.Sponsor("revoked", customers).start(cut_off.api), free_address()
sponsoring.tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", revoked.key, "--api", node.api)
signer, stranger = Signer(SECRET, owner=OWNER), Signer(bytes([7] * 32), owner=OWNER)

expected = {
    "vectors": {
        "drafts": [it["draft"] for it in VECTORS["payments"]],
        "read": [[it["id"], it["terms"], PAYER] for it in VECTORS["payments"]]
        + [[it["id"], None, None] for it in VECTORS["revocations"]],
        "signature": VECTORS["request"]["signature"],
    },
    "burst": 600,
    "own": 200,
    "void": "Voided",
    "lookup": "void",
    "covered": [True, False],
    "digest": True,
    "moved": PAYER,
    "stuck": "Voided",
    "stranger": "Rejected",
    "token": stranger.public_key.hex(),
    "elsewhere": "Rejected",
    "huge": "Rejected",
    "swapped": ["RangeError", "RangeError"],
    "down": "Unavailable",
}
places = {"node": node.api, "sound": sound.address, "revoked": revoked.address, "nowhere": nowhere}
given = json.dumps({"vectors": VECTORS, "secret": SECRET, "owner": OWNER, "token": TOKEN, **places})
with tidewire.Submitter([node.api], until="accepted") as submitter:
    outcomes = {"Python": by_python(submitter)}
outcomes["TypeScript"] = json.loads(subprocess.check_output(["node", "wallets.js", given], timeout=120))
for language, outcome in outcomes.items():
    say(language, "differs in:", {name: outcome.get(name) for name, it in expected.items() if outcome.get(name) != it})
sys.exit(any(it != expected for it in outcomes.values()))
