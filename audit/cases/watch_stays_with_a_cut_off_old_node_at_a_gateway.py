"""N62: Since H64's fix, behind gateways that pass on only /v1/, `watch` stays for good with a node of 0.1.0 that is cut off, and says nothing. It is N60 in the library.

Its second node is sound and has every payment. With --control the gateways pass /readyz on. With --new-spare that node is of this release and has no gateway.
$TIDEWIRE_OLD is the program of 0.1.0.
"""

from harness import *

OLD, is_cut, is_new = os.environ["TIDEWIRE_OLD"], False, "--new-spare" in sys.argv
core = Node("core", "--no-discovery", listens=True, program=OLD).start()
line = Proxy(lambda: None if is_cut else core.address)
one, two = Node("one", line, "--no-discovery", program=OLD).start(), Node("two", core, program=BINARY if is_new else OLD).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
gateways = [Gateway(it, lambda line: not CONTROL and " /v1/" not in line and (403, b"Forbidden")) for it in (one, two)]
is_cut = True
one.kill(), one.start()
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
watch = spawn(BINARY, "watch", "--api", f"{gateways[0].api},{(two if is_new else gateways[1]).api}", **files)
paid = [time.sleep(0.15) or core.pay(make()) for _ in range(100)]
given = lambda: sum(it in (ROOT / "booked").read_text() for it in paid)
until(lambda: given() == 100 or watch.poll() is not None, 50, 1)
say("ready:", [it.is_ready() for it in (one, two)])
say(f"Given {given()} of 100. Exit status: {watch.poll()}. It said: {(ROOT / 'errors').read_text()[-250:]!r}")
sys.exit(given() < 100)
