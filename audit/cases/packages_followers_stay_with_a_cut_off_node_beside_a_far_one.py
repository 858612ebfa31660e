"""N112: The packages' followers never leave a node that is cut off, if the sound node takes over 1.5 s to give an empty page.

One of the sound node's peers is 0.8 s away, there and back. `tidewire watch` moves. In the control that peer is 0.1 s away.
"""

import subprocess
import sys
import time

import packages
from delay import Line
from harness import BINARY, CONTROL, ROOT, Node, Proxy, make, need, say, spawn, until

SOURCES = {
    "python": """
import sys, tidewire
for page in tidewire.Follower(sys.argv[1:]):
    for transaction in page.transactions:
        print(transaction.id)
""",
    "typescript": """
import { Follower } from "tidewire";
for await (const page of new Follower(process.argv.slice(2))) for (const { id } of page.transactions) console.log(id);
""",
}

languages, is_cut = packages.languages(), False
hub = Node("hub", "--no-discovery", listens=True).start()
far = Node("far", hub, "--no-discovery", listens=True).start()
line, long_line = Proxy(lambda: None if is_cut else hub.address), Line(lambda: far.address)
long_line.delay_s = 0.05 if CONTROL else 0.4
first, sound = Node("first", line, "--no-discovery").start(), Node("sound", hub, long_line, "--no-discovery").start()
need(until(lambda: first.is_ready() and sound.is_ready() and sound.status()["peers"]["outbound"] == 2))
outputs = {it: packages.start(it, SOURCES, first.api, sound.api, stderr=subprocess.DEVNULL)[1] for it in languages}
spawn(
    BINARY, "watch", "--api", f"{first.api},{sound.api}", stdout=(ROOT / "watch").open("w"), stderr=subprocess.DEVNULL
)
outputs["watch"] = lambda: [it.split() for it in (ROOT / "watch").read_text().splitlines()]
before = hub.pay(make())
need(until(lambda: all([before] in lines() for lines in outputs.values())))
time.sleep(5)
is_cut = True
line.close()
after = hub.pay(make())
is_kept = until(lambda: all([after] in lines() for lines in outputs.values()), 90, 0.5)
began, page = time.time(), sound.json("/v1/admissions/page?from=now")
say(f"the sound node's page takes {time.time() - began:.1f} s, with partial={page['partial']}")
say("has the payment:", {name: [after] in lines() for name, lines in outputs.items()})
need(is_kept or not page["partial"] and sound.holds(after))
sys.exit(0 if is_kept else 1)
