"""N69: ledger.py --no-follow says that it will follow a sound node, and then ends with status 3 without having read it.

Of its five nodes the first three are paused, the fourth is cut off, and the fifth is sound. With --control the last two change places.
With --short it has only the last two, and --patience 0. Run it from the repository's root.
"""

from harness import *

core = Node("core", "--no-discovery", listens=True).start()
sound = Node("sound", "--no-discovery", core).start()
cut_off = Node("cut-off", "--no-discovery", "--seed", free_address()).start()
paused = [] if "--short" in sys.argv else [Node("paused", "--no-discovery", core).start() for _ in range(3)]
need(until(lambda: all(it.is_ready() for it in [sound, *paused])))
sound.accept([make() for _ in range(100)])
for it in paused:
    it.process.send_signal(signal.SIGSTOP)
nodes = paused + ([sound, cut_off] if CONTROL else [cut_off, sound])
command = [sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow", *([] if paused else ["--patience", "0"])]
done = subprocess.run(command, env={**os.environ, "TIDEWIRE_API": ",".join(it.api for it in nodes)}, capture_output=True, text=True, timeout=200)
say(f"status {done.returncode}, {len(done.stdout.splitlines())} of 100 booked. It said: {done.stderr!r}")
sys.exit(done.returncode != 0)
