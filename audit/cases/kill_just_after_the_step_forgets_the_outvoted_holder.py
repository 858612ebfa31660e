"""W159: A node that is killed just after its clock is put right keeps the new time and not the outvoted holder's debt, if its disk is a little slow.

As W152's case, but each sync takes $MS (300) ms, and the six nodes are killed from 0.05 to 0.7 s after the step. The control waits 3 s.
"""

from harness import *

(ROOT / "slow.c").write_text("""#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) { if (!access(getenv("SLOW_SYNCS"), F_OK)) usleep(1000 * atoi(getenv("SYNC_MS"))); return syscall(call, file); }
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }""")
run(f"cc -shared -fPIC -o {ROOT}/slow.so {ROOT}/slow.c")
WRONG, flag = -600_000, "--no-discovery"
firsts = [Node("b", flag, listens=True).set_clock_error(WRONG).start() for _ in range(6)]
seconds = [Node("c", flag, it, listens=True).set_clock_error(WRONG).start() for it in firsts]
holder = Node("holder", flag, listens=True).start()
payments = holder.accept([make(created=now() - n * 300) for n in range(40)])
holder.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(ROOT / "outage"))
time.sleep(3), holder.stop(), holder.start(), time.sleep(2), (ROOT / "outage").touch()
is_open = [False]
door = Proxy(lambda: holder.address if is_open[0] else None)
nodes = [Node("node", flag, b, c, door).set_clock_error(WRONG) for b, c in zip(firsts, seconds)]
for it in nodes:
    it.environment.update(LD_PRELOAD=it.environment["LD_PRELOAD"] + " " + f"{ROOT}/slow.so", SLOW_SYNCS=str(ROOT / "slow"), SYNC_MS=os.environ.get("MS", "300"))
    it.start()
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
    (ROOT / "slow").touch()
    for network, wait in zip(zip(firsts, seconds, nodes), (.05,.1,.15,.25,.4,.7)):
        [it.set_clock_error(0) for it in network], time.sleep(3 if CONTROL else wait)
        network[-1].kill(), network[-1].start()
time.sleep(20)
answers = [(it.get(payments[5]), it.json("/v1/digest").get("count", "refused")) for it in nodes]
say("each node's answer and digest:", answers)
(ROOT / "outage").unlink(), holder.start()
need(until(lambda: holder.holds(payments[5]), 10), "the holder has lost it")
sys.exit(any(code == 404 for code, _ in answers))
