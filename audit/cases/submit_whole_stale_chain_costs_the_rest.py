"""N68: with `submit --whole`, one line with a stale stamp still costs the sound lines behind it, if it has a chain of descendants.

Default settings and a healthy node. Line 1 is stamped 5 minutes ago, 300 lines are its wallet's later payments, each a child of the last, and 500 are of other wallets.
With --control line 1 is freshly stamped.
"""

from harness import *

core = Node("core", listens=True).start()
node = Node("node", core).start()
need(until(lambda: core.is_ready() and node.is_ready()))
chain = [make(created=now() - (0 if CONTROL else 300_000))]
for _ in range(300):
    chain.append(make(chain[-1:]))
sound = [make() for _ in range(500)]
(ROOT / "input").write_text("".join(it.hex() + "\n" for it in chain + sound))
done = subprocess.run([BINARY, "submit", "--api", node.api, "--whole", "--format", "hex", "--quiet", ROOT / "input"], capture_output=True, text=True, timeout=390)
lost = sum(not node.holds(it) for it in sound)
say(f"status {done.returncode}. {lost} of the {len(sound)} sound lines were not accepted. Its last words: {done.stderr[-200:]}")
sys.exit(bool(lost))
