"""W153: Since W122's fix, a brand-new ledger is warned that "payments may have expired unread" of payments that had expired before it was started. It books all that the node holds, within a second.

The `ttl` is 40 s. The node has another follower, as it has in use. A shop's node pays once, and is cut off for 32 s. Its payment expires 10 s after the heal, and 4 s later the new ledger starts.
With --control there is no cut. Run it from the repository's root.
"""

from harness import *

is_cut, flags = False, ["--no-discovery", "--ttl", "40s", "--max-clock-error", "2s"]
node = Node("node", *flags, listens=True).start()
Node("peer", node, *flags).start()
line = Proxy(lambda: None if is_cut else node.address)
shop = Node("shop", line, *flags).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BINARY, "watch", "--api", node.api, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
if not CONTROL:
    is_cut = True
    line.close()
began, late = time.time(), shop.pay(make())
at = lambda seconds: time.sleep(max(0, began + seconds - time.time()))
at(20)
paid = node.accept([make() for _ in range(990)])
at(27)
paid += node.accept([make() for _ in range(500)])
at(32)
is_cut = False
need(until(lambda: node.holds(late), 9), "the cut did not heal")
paid += node.accept([make() for _ in range(500)])
at(46)
need(not node.holds(late) and node.is_ready())
words = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow"]
ledger = subprocess.run(words, env={**os.environ, "TIDEWIRE_API": node.api}, capture_output=True, text=True)
say(f"booked {sum(id_of(it) in ledger.stdout for it in paid)} of {len(paid)}. Exit status {ledger.returncode}. It said: {ledger.stderr!r}")
watch = subprocess.run([BINARY, "watch", "--no-follow", "--api", node.api], capture_output=True, text=True)
say(f"watch said: {watch.stderr!r}")
sys.exit("expired unread" in ledger.stderr)
