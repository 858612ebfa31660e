"""L99: `import` exits with 0, which lets the runbook remove the source, having called payments expired that are seconds old.

A relay's machine is three hours ahead. Its two seeds tell it the right time, so it takes and keeps their payments. Then their site is lost.
The relay is retired into a new node on its machine, as the runbook says. In the control the clock goes wrong only once the relay has the payments.
With --step it goes wrong while the relay runs. With --seeded the successor has seeds. With --afresh the relay is rebooted and started afresh instead.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, isolate, make, need, reboot_machine, say, until

AHEAD_MS: int = 3 * 3_600_000
if "--afresh" in sys.argv:
    isolate()
seeds = [Node("seed", "--no-discovery", listens=True) for _ in range(2)]
seeds[0].start(seeds[1]), seeds[1].start(seeds[0])
relay = Node("relay", "--no-discovery", *seeds).set_clock_error(0 if CONTROL or "--step" in sys.argv else AHEAD_MS).start()
time.sleep(12)
if "--step" in sys.argv:
    relay.set_clock_error(AHEAD_MS)
    time.sleep(3)
payments: list[bytes] = seeds[0].accept([make() for _ in range(100)])
need(until(lambda: all(map(relay.holds_on_disk, payments)), 30, 0.5), "the relay did not take them")
relay.set_clock_error(AHEAD_MS)
time.sleep(3)
say("GET at the relay:", relay.get(payments[0]))
for seed in seeds:
    seed.kill()
    shutil.rmtree(seed.folder)

relay.stop()
if "--afresh" in sys.argv:
    reboot_machine()
    source, successor = relay.pool.rename(relay.folder / "pool.1"), relay.start()
else:
    source, successor = relay.pool, Node("successor", *(seeds if "--seeded" in sys.argv else [])).set_clock_error(AHEAD_MS).start()
status: int = subprocess.run([BINARY, "import", source, "--api", successor.api], env=relay.environment, timeout=90, check=False).returncode
if status == 0:
    shutil.rmtree(source)
successor.stop()
lost: int = 0 if source.exists() else sum(not successor.holds_on_disk(it) for it in payments)
say(f"the import exits with {status}; of {len(payments)} accepted payments, on no disk: {lost}")
sys.exit(1 if lost else 0)
