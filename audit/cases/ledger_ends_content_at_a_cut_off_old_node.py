"""W182: `ledger.py --no-follow` ends with status 0 and no word at a cut-off node of 0.1.0, though that says it is not ready, and its next node has all payments.

No gateway is needed. In the control the cut-off node is of this release. Run it from the repository's root, with 0.1.0 as $TIDEWIRE_OLD.
"""

from harness import *

core, is_cut = Node("core", "--no-discovery", listens=True).start(), False
line = Proxy(lambda: None if is_cut else core.address)
site = Node("site", "--no-discovery", line, program=BINARY if CONTROL else os.environ["TIDEWIRE_OLD"]).start()
sound = Node("sound", "--no-discovery", core).start()
need(until(lambda: site.is_ready() and sound.is_ready()))
is_cut = True
line.close()
need(until(lambda: not site.is_ready()))
paid = sound.accept([make(payload=b"payment %d" % it) for it in range(50)])
time.sleep(10)
command = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow"]
ended = subprocess.run(command, env={**os.environ, "TIDEWIRE_API": f"{site.api},{sound.api}"}, capture_output=True, text=True)
booked = sum(id_of(it) in ended.stdout for it in paid)
say(f"it booked {booked} of 50, and ended with {ended.returncode}: {ended.stderr!r}")
sys.exit(booked < 50 and ended.returncode == 0)
