"""L65: Since L65's fix, a node whose clock is just over `max-clock-error` ahead (by less than 10 s more) saves its time files anew before EVERY OK.

Two linked nodes with the default settings; one is $AHEAD_S (125) s ahead, which does not refute it, so it is ready and accepts. Once all has settled, its syncs take $SYNC_MS (150) ms.
In the control it is 100 s ahead.
"""

from harness import *

AHEAD_MS = 1000 * (100 if CONTROL else int(os.environ.get("AHEAD_S", 125)))
peer = Node("peer", listens=True).start()
node = Node("node", peer).set_clock_error(AHEAD_MS)
(ROOT / "slow.c").write_text("""#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int file) { if (!access(getenv("SLOW_SYNCS"), F_OK)) usleep(1000 * atoi(getenv("SYNC_MS"))); return syscall(call, file); }
int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }""")
run(f"cc -shared -fPIC -o {ROOT}/slow.so {ROOT}/slow.c")
SYNC_MS = int(os.environ.get("SYNC_MS", 150))
node.environment.update(LD_PRELOAD=f"{node.environment['LD_PRELOAD']} {ROOT}/slow.so", SLOW_SYNCS=str(ROOT / "slow"), SYNC_MS=str(SYNC_MS))
node.start()
time.sleep(14)
say("readiness:", node.ask("/readyz"))
node.pay(make(created=now() + 60_000))
time.sleep(2)
(ROOT / "slow").touch()
answers = []
for _ in range(20):
    time.sleep(0.3)
    began = time.time()
    answers.append((node.submit(make(created=now() + 60_000)), round(time.time() - began, 4)))
say(sum(code != "accepted" for code, _ in answers), "of 20 were refused.", answers[:5], "median:", median := sorted(it for _, it in answers)[len(answers) // 2])
sys.exit(any(code != "accepted" for code, _ in answers) or median > 3 * SYNC_MS / 1000)
