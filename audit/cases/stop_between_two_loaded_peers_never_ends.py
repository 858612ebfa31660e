"""T62: a node that is the only link between two loaded listeners mostly fails to hand over, though both are healthy.

All three take 400 payments a second. The node is stopped, five times, in a new network each time. At least four stops must hand over.
In the control the listeners are also linked to each other.
"""

from harness import *

outcomes = []
for turn in range(5):
    a = Node("a", "--no-discovery", listens=True).start()
    b = Node("b", "--no-discovery", *[a][: int(CONTROL)], listens=True).start()
    node = Node("node", "--no-discovery", a, b).start()
    need(until(lambda: all(it.is_ready() for it in (a, b, node))))
    is_done, sent = threading.Event(), []

    def pay(at):
        while not is_done.wait(0.02):
            sent.extend(at.accepted([make(size=150) for _ in range(8)]))

    payers = [threading.Thread(target=pay, args=(it,), daemon=True) for it in (a, b, node)]
    [it.start() for it in payers]
    time.sleep(2 + turn * 0.3)
    node.stop()
    is_done.set()
    [it.join() for it in payers]
    pool = b"".join(it.read_bytes() for it in node.segments())
    lacking = sum(it in pool and not (a.holds(it) and b.holds(it)) for it in sent[::10]) * 10
    outcomes.append(node.has_handed_over())
    say(f"handed over: {outcomes[-1]}; about {lacking} of its payments are not at both peers")
    a.kill(), b.kill()
sys.exit(0 if sum(outcomes) >= 4 else 1)
