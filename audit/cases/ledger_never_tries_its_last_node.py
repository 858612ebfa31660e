"""N69: ledger.py gives up before it has tried all its nodes, and does so again at each start, so it books nothing though one of them is sound.

Of its four nodes the first three are paused, as if their site had gone. The fourth is ready, with a peer. `watch` is given the same list.
With --control only two are paused. Run it from the repository's root.
"""

from harness import *

core = Node("core", "--no-discovery", listens=True).start()
nodes = [Node(f"n{number}", "--no-discovery", core).start() for number in range(4)]
need(until(lambda: all(it.is_ready() for it in NODES)))
for node in nodes[: 2 if CONTROL else 3]:
    node.process.send_signal(signal.SIGSTOP)
paid = nodes[3].pay(make())
options = {"env": {**os.environ, "TIDEWIRE_API": ",".join(it.api for it in nodes)}, "capture_output": True, "text": True}
need(paid in subprocess.run([BINARY, "watch", "--no-follow"], **options).stdout, "watch did not get it either")
for start in (1, 2):
    result = subprocess.run([sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow"], **options)
    say(f"start {start}: status {result.returncode}, booked: {paid in result.stdout}, its last words: {result.stderr.splitlines()[-1:]}")
    if paid in result.stdout:
        sys.exit(0)
need(nodes[3].is_ready())
sys.exit(1)
