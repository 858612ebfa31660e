"""T82: W138 the other way round: a new node starts with its clock 3 h behind, which its peer refutes, and the clock is put right after 10 s.
`watch` and ledger.py, which have missed nothing, warn that payments may have expired unread.

With --old it has run for 25 s and restarts with that clock, and all is well. With --control the clock is 3 h ahead. Run it from the repository's root.
"""

from harness import *

ERROR_MS, is_new = 10_800_000 if CONTROL else -10_800_000, "--old" not in sys.argv
core = Node("core", listens=True).start()
node = Node("node", core).set_clock_error(ERROR_MS * is_new).start()
for name, words in ("watch", [BINARY, "watch"]), ("ledger", [sys.executable, "examples/ledger.py", ROOT / "books"]):
    spawn(*words, env={**os.environ, "TIDEWIRE_API": node.api}, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.errors", "w"))
paid, warned = [], lambda: [it for it in ("watch", "ledger") if "ttl behind" in (ROOT / f"{it}.errors").read_text()]
for error_ms, seconds in [(0, 25), (ERROR_MS, 10), (0, 10)][is_new:]:
    node.set_clock_error(error_ms)
    if error_ms and not is_new:
        node.stop(), node.start()
    paid += [id_of(it) for _ in range(5 * seconds) for it in time.sleep(0.2) or core.accepted([make()])]
    say(f"with the clock {error_ms} ms out, these have warned: {warned()}")
need(until(lambda: all(it in (ROOT / name).read_text() for name in ("watch", "ledger") for it in paid)), "they did miss something")
say("both have had every payment")
sys.exit(bool(warned()))
