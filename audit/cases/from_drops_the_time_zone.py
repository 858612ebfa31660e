"""W188: `watch --from 2027-01-04T22:22:39.817+02:00` drops the offset, starts two hours late, skips every payment and ends with 0.

No fault. That is how Python's `isoformat()`, Java and `date -Ins` (with a dot) write a local time east of Greenwich.
To refuse the time (status 2) would keep the promise too. With --control the same moment is written with Z.
"""

import datetime, subprocess, sys, time

from harness import BINARY, CONTROL, Node, make, say, spawn

node = Node("node").start()
zone = datetime.timezone(datetime.timedelta(hours=0 if CONTROL else 2))
start = datetime.datetime.now(zone).isoformat(timespec="milliseconds").replace("+00:00", "Z")
command = [BINARY, "watch", "--api", node.api, "--from", start]
follower = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
time.sleep(1)
paid = {node.pay(make()) for _ in range(100)}
listing = subprocess.run([*command, "--no-follow"], capture_output=True, text=True)
time.sleep(2)
follower.kill()
followed, words = (it.decode() for it in follower.communicate())
listed, followed = (len(paid & set(it.split())) for it in (listing.stdout, followed))
say(f"--from {start}: of 100 payments since, it followed {followed}, and listed {listed} with status {listing.returncode}")
say(f"on standard error: {words + listing.stderr!r}")
sys.exit(listing.returncode != 2 and min(listed, followed) < 100)
