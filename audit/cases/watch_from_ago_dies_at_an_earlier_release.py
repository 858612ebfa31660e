"""H79: `watch --from '5s ago'` ends with status 1 as soon as it has to resume at a node of an earlier release.

Its node is of $TIDEWIRE_OLD, and is restarted once. With --move it follows a node of this release, which stops, and its second node is of the earlier one,
as during a rolling upgrade. The case fails unless it gives the payment that is made afterwards. With --control it runs with `--from now`.
"""

from harness import *

OLD, is_move = os.environ["TIDEWIRE_OLD"], "--move" in sys.argv
core = Node("core", listens=True, program=OLD).start()
nodes = [Node("node", core, program=it).start() for it in ([BINARY, OLD] if is_move else [OLD])]
need(until(lambda: all(it.is_ready() for it in NODES)))
files = {"stdout": open(ROOT / "given", "w"), "stderr": open(ROOT / "errors", "w")}
watch = spawn(BINARY, "watch", "--from", "now" if CONTROL else "5s ago", "--api", ",".join(it.api for it in nodes), **files)
is_given = lambda paid: until(lambda: paid in (ROOT / "given").read_text(), 40)
time.sleep(1)
need(is_given(core.pay(make())))
nodes[0].stop()
is_move or nodes[0].start()
was_given = is_given(core.pay(make()))
say(f"the next payment was given: {was_given}. Exit status: {watch.poll()}. It said: {(ROOT / 'errors').read_text()[-300:]!r}")
sys.exit(not was_given)
