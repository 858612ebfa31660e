"""N68: With `submit --whole`, "a line that fails for its own stamp or parents costs only itself". It costs the sound lines behind it too.

Default settings, and 1,000 freshly stamped lines. Five of them, 100 lines apart, name a parent that no node has. Each holds up the input for the whole
patience, so the lines behind them grow too old and are refused. With --control those five are invalid, which is answered at once.
With --cut-off there is one bad line, stamped 5 minutes ago, and the node has lost its only peer. It accepts all that is new, but says `busy` to that
stamp, and `submit` gives up its input. The control of that leaves the peer running.
"""

from harness import *

is_cut_off = "--cut-off" in sys.argv
core = Node("core", listens=True).start()
node = Node("node", core).start()
need(until(lambda: core.is_ready() and node.is_ready()))
if is_cut_off and not CONTROL:
    core.kill()
    need(until(lambda: not node.is_ready()))
if is_cut_off:
    bad = {10: make(created=now() - 300_000)}
else:
    bad = {at: b"\2" + make() if CONTROL else make([make()]) for at in range(10, 500, 100)}
lines = [bad.get(at) or make() for at in range(1000)]
(ROOT / "input").write_text("".join(it.hex() + "\n" for it in lines))
done = subprocess.run([BINARY, "submit", "--api", node.api, "--whole", "--format", "hex", "--quiet", ROOT / "input"], capture_output=True, text=True, timeout=400)
node.pay(make())
lost = [at + 1 for at, it in enumerate(lines) if at not in bad and not node.holds(it)]
say(f"status {done.returncode}. {len(bad)} bad lines cost {len(lost)} sound ones, from line {lost[:1]} on. Its last words: {done.stderr.splitlines()[-1][-200:]}")
sys.exit(bool(lost))
