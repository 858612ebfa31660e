"""T215: `watch --keys` with the documented 100,000 keys never starts over an uplink of 4 Mbit/s. The control has 16 Mbit/s.

`payments-node` and `payments-wallet` must lie beside $TIDEWIRE.
"""

import contextlib
import os
import pathlib
import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, Proxy, spawn, until

NODE, WALLET = (pathlib.Path(BINARY).with_name(it) for it in ("payments-node", "payments-wallet"))
BYTES_PER_S = 2_000_000 if CONTROL else 500_000


class SlowLine(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                time.sleep(len(data) / BYTES_PER_S)
                sink.sendall(data)
        self.close([source, sink])


(ROOT / "sponsors").write_bytes(subprocess.check_output([WALLET, "new-key", ROOT / "bank"]))
node = Node("node", "--rule-file", ROOT / "sponsors", program=NODE).start()
paid = bytes.fromhex(subprocess.check_output([WALLET, "sample", "1", "--sponsor-key", ROOT / "bank"], text=True))
paid_id, seen = node.pay(paid), ROOT / "seen"
(ROOT / "keys").write_text("\n".join([paid[10:42].hex(), *(os.urandom(32).hex() for _ in range(99_999))]))
watch = spawn(NODE, "watch", "--api", SlowLine(lambda: node.api).address, "--keys", ROOT / "keys", stdout=seen.open("w"))
until(lambda: paid_id in seen.read_text() or watch.poll() is not None, 70, 0.1)
print(f"it was shown: {paid_id in seen.read_text()}. The exit status is {watch.poll()}")
sys.exit(int(paid_id not in seen.read_text()))
