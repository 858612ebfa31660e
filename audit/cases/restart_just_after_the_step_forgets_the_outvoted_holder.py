"""W152: A node is restarted just after its clock is put right. It keeps the new time, and not that an outvoted holder's debt now counts.

A node and two of its three outbound peers are ten minutes behind. The third is right, alone holds some payments that it cannot read just now, and dies.
The clocks are put right, and the node is restarted by SIGTERM 0.15 s later, as `chronyc makestep && systemctl restart tidewire` would.
Six such networks, which share only the holder, run side by side. The control waits 3 s before that restart. With --in-steps the clocks are put right in three equal steps, and nothing restarts.
"""

from harness import *

WRONG, flag = -600_000, "--no-discovery"
firsts = [Node("b", flag, listens=True).set_clock_error(WRONG).start() for _ in range(6)]
seconds = [Node("c", flag, it, listens=True).set_clock_error(WRONG).start() for it in firsts]
holder = Node("holder", flag, listens=True).start()
payments = holder.accept([make(created=now() - n * 300) for n in range(40)])
holder.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(ROOT / "outage"))
time.sleep(3), holder.stop(), holder.start(), time.sleep(2), (ROOT / "outage").touch()
is_open = [False]
door = Proxy(lambda: holder.address if is_open[0] else None)
nodes = [Node("node", flag, b, c, door).set_clock_error(WRONG).start() for b, c in zip(firsts, seconds)]
need(until(lambda: all(it.is_ready() for it in nodes)))
time.sleep(12)
is_open[0] = True
need(until(lambda: all(it.status()["peers"]["outbound"] == 3 for it in nodes)))
time.sleep(6), holder.kill(), time.sleep(3)
need(all(it.status()["transactions"] == 0 for it in nodes), "the payments have come")
if "--in-steps" in sys.argv:
    for left in (0,) if CONTROL else (2, 1, 0):
        [it.set_clock_error(WRONG * left // 3) for it in (*firsts, *seconds, *nodes)], time.sleep(3)
else:
    for network in zip(firsts, seconds, nodes):
        [it.set_clock_error(0) for it in network], time.sleep(3 if CONTROL else 0.15)
        network[-1].stop(), network[-1].start()
time.sleep(20)
answers = [(it.get(payments[5]), it.json("/v1/digest").get("count", "refused")) for it in nodes]
say("each node's answer and digest:", answers)
(ROOT / "outage").unlink(), holder.start()
need(until(lambda: holder.holds(payments[5]), 10), "the holder has lost it")
sys.exit(any(code == 404 for code, _ in answers))
