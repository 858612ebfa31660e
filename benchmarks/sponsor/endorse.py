"""As crates/client/examples/endorse.rs, in Python."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tidewire import Signer, Sponsor, Transaction, Wallet

sponsor, owner, secret, token, callers, batch = sys.argv[1:]
wallet, end = Wallet(Signer(secret, owner=owner), [Sponsor(sponsor, token)]), time.monotonic() + 3


def call(_: int) -> list[float]:
    seconds = []
    while (began := time.monotonic()) < end:
        results = wallet.endorse_all((os.urandom(118), ()) for _ in range(int(batch)))
        assert all(isinstance(it, Transaction) for it in results)
        seconds.append(time.monotonic() - began)
    return seconds


with ThreadPoolExecutor(int(callers)) as pool:
    print([it for seconds in pool.map(call, range(int(callers))) for it in seconds])
