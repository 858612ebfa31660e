"""H64: `tidewire watch` ends with status 1 after 4 s of quiet, if its gateway passes on only /v1/ (H63, but in the Rust client, and with new nodes).

Two ready nodes, each behind a gateway. A payment comes, and another 15 s later. With --control the gateways pass /readyz on.
With --404 they refuse it with 404 instead of 403, and the quiet lasts for 50 s.
"""

from harness import *

STATUS, QUIET = (404, 50) if "--404" in sys.argv else (403, 15)
one = Node("one", listens=True).start()
two = Node("two", one).start()
need(until(lambda: one.is_ready() and two.is_ready()))
gateways = [Gateway(it, lambda line: not CONTROL and " /v1/" not in line and (STATUS, b"no such route")) for it in (one, two)]
files = {"stdout": open(ROOT / "seen", "w"), "stderr": open(ROOT / "errors", "w")}
watch = spawn(BINARY, "watch", "--api", ",".join(it.api for it in gateways), **files)
first = one.pay(make())
need(until(lambda: first in (ROOT / "seen").read_text(), 5), "watch did not begin")
say("the first payment is shown")
until(lambda: watch.poll() is not None, QUIET)
second = one.pay(make())
is_shown = until(lambda: second in (ROOT / "seen").read_text(), 10 if watch.poll() is None else 0)
say(f"the second is shown: {is_shown}. Exit status: {watch.poll()}. It said: {(ROOT / 'errors').read_text()[-200:]!r}")
sys.exit(not is_shown)
