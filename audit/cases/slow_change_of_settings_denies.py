"""W192: after a change of settings that has taken five minutes, a listener denies what its dialler holds, and that arrives over 30 s late.

Each of six small networks has a listener, a node that has it as its seed, and a node that learnt of it from a seed that has since gone.
That last node is given another `ttl` first, as the runbook says, and accepts a payment. Five minutes later the other two are given it.
The listener must not answer 404 for that payment, and must have it within 30 s. With --control the change takes 20 s.
"""

from harness import *

CHANGE_S, NEW = 20 if CONTROL else 300, ["--ttl", "3h"]


def change(node):
    node.stop()
    need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *NEW], capture_output=True).returncode == 0)
    node.start(*NEW)


def watch(listener, payment):
    began, denials = time.time(), []
    while (status := listener.get(payment)) != 200 and time.time() - began < 100:
        denials += [time.time() - began] * (status == 404)
        time.sleep(0.1)
    took = time.time() - began
    say(f"it came after {took:.0f} s;", f"404 from {denials[0]:.0f} s to {denials[-1]:.0f} s" if denials else "no 404")
    outcomes.append(not denials and took < 30)


networks, outcomes = [], []
for _ in range(6):
    listener = Node("listener", listens=True).start()
    seed = Node("seed", listener, listens=True).start()
    networks.append((listener, seed, Node("early", seed).start(), Node("late", listener).start()))
for listener, seed, early, late in networks:
    need(until(lambda: early.status()["peers"]["outbound"] == 2 and early.is_ready(), 90, 0.2), "it did not find the listener")
    seed.stop()
time.sleep(3)
payments = []
for _, _, early, _ in networks:
    change(early)
    payments.append(early.pay(make()))
time.sleep(CHANGE_S)

watchers = []
for (listener, _, _, late), payment in zip(networks, payments):
    change(late)
    change(listener)
    watchers.append(threading.Thread(target=watch, args=(listener, payment)))
    watchers[-1].start()
[it.join() for it in watchers]
sys.exit(0 if all(outcomes) else 1)
