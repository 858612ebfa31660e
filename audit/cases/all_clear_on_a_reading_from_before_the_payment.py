"""L54: beside a large pool, the all-clear is given for the peer's very newest record, which is damaged and was never read back.

Two nodes dial a keeper, and all hold 900 MB. The first is stopped, so the keeper reads its pool. A second later the other takes a payment, a bit
of the keeper's copy flips, and that node is stopped too. If it gives the all-clear, the keeper must have the payment after a restart.
In the control the first node is not stopped. It needs 3 GB in $TMPDIR.
"""

from harness import *

keeper = Node("keeper", "--no-discovery", listens=True).start()
first, second = (Node(name, "--no-discovery", keeper).start() for name in ("first", "second"))
for _ in range(int(os.environ.get("MB", 900))):
    last = keeper.accept([make(size=50_000) for _ in range(20)])[-1]
need(until(lambda: all(it.holds(last) and it.is_ready() for it in (first, second)), 120))
time.sleep(3)
if not CONTROL:
    began = time.time()
    first.stop()
    need("may be removed" in first.log.read_text(), "the first stop gave no all-clear")
    say(f"the first stop took {time.time() - began:.2f} s")
time.sleep(1)
payment = make()
second.pay(payment)
newest = lambda: keeper.segments()[-1]
def tail():
    with open(newest(), "rb") as file:
        return os.pread(file.fileno(), len(payment), max(0, newest().stat().st_size - len(payment)))
need(until(lambda: tail() == payment, 2))
with open(newest(), "r+b") as file:
    os.pwrite(file.fileno(), bytes([payment[-1] ^ 1]), newest().stat().st_size - 1)
began = time.time()
second.stop()
is_clear, took = "may be removed" in second.log.read_text(), time.time() - began
keeper.stop()
keeper.start()
is_held = until(lambda: keeper.holds(payment), 5, 0.5)
say(f"the second stop took {took:.2f} s; all-clear: {is_clear}; the keeper has the payment: {is_held} ({keeper.get(payment)})")
sys.exit(1 if is_clear and not is_held else 0)
