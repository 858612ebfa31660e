"""W150: A holder whose clock was once ahead never gets the benefit of the doubt again, though that has long been put right.

A node has three outbound peers. One's clock is 200 s ahead for 4 s, and is put right. Later that one is cut off, accepts 40 payments, and comes back
while it cannot read its disk. It shows them for 14 s, and dies. From 6 s after it has linked, the node must not deny them. The control leaves the clock alone.
"""

from harness import *

flag = "--no-discovery"
b = Node("b", flag, listens=True).start()
c = Node("c", flag, b, listens=True).start()
holder = Node("holder", flag, listens=True).set_clock_error().start()
is_open = [True]
door = Proxy(lambda: holder.address if is_open[0] else None)
node = Node("node", flag, b, c, door).start()
need(until(lambda: all(it.is_ready() for it in NODES) and node.status()["peers"]["outbound"] == 3))
time.sleep(3), holder.set_clock_error(0 if CONTROL else 200_000), time.sleep(4), holder.set_clock_error(0), time.sleep(8)
is_open[0] = False
door.close(), time.sleep(2)
payments = holder.accept([make(created=now() - n * 300) for n in range(40)])
holder.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(ROOT / "outage"))
time.sleep(9), holder.stop(), holder.start(), time.sleep(2), (ROOT / "outage").touch()
is_open[0] = True
need(until(lambda: node.status()["peers"]["outbound"] == 3))
answers = []
for step in (lambda: None, lambda: time.sleep(2), holder.kill):
    step(), time.sleep(6)
    answers.append((node.get(payments[5]), node.json("/v1/digest").get("count", "refused")))
say("answer and digest after 6 s, after 14 s, and once the holder has died:", answers)
need(all(code != 200 for code, _ in answers), "the payment has come")
sys.exit(any(code == 404 for code, _ in answers))
