"""W335: A holder dies while a node is fetching its payments, and the rest expire. The node is then restarted cleanly. A follower that
resumes, with a cursor far younger than a `ttl`, gets a page with neither `overdue` nor `partial`.

With --control the node is not restarted.
"""

import sys
import time
import urllib.parse

from harness import CONTROL, Node, Proxy, make, need, say, until

FLAGS, is_cut = ["--ttl", "80s", "--max-clock-error", "2s", "--no-discovery"], True
holder = Node("holder", *FLAGS, "--max-upload", "100kB", listens=True).start()
near = Node("near", *FLAGS, listens=True).start()
line = Proxy(lambda: None if is_cut else holder.address)
site = Node("site", *FLAGS, line, near).start()
cursor, given = "", 0


def read() -> dict[str, bool]:
    global cursor, given
    page = site.json("/v1/admissions/page" + (f"?after={urllib.parse.quote(cursor)}" if cursor else ""))
    cursor, given = page["next"], given + len(page["admissions"])
    return {it: page[it] for it in ("more", "partial", "behind", "overdue")}


paid, paid_at = holder.accept([make(size=2000) for _ in range(3000)]), time.time()
time.sleep(35)
is_cut = False
need(until(lambda: site.status()["transactions"] > 100, 25), "nothing came")
holder.kill()
while time.time() < paid_at + 72:
    need(not read()["overdue"], "it was warned too early")
    time.sleep(1)
need(until(lambda: not site.json("/v1/admissions/page?from=now")["partial"], 65, 1), "the debt has not expired")
time.sleep(2)
if not CONTROL:
    site.stop()
    site.start()
need(until(site.is_ready), "the site is not ready")
time.sleep(3)
flags = read()
say(f"the follower has had {given} of {len(paid)}, and is told {flags}")
sys.exit(int(not flags["overdue"]))
