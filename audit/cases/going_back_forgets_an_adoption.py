"""L59: going back to an earlier release for a moment wipes the note that the pool's settings have been changed.

A pool is copied under 0.1.0, with the default `ttl`. The node is upgraded, and adopts a `ttl` of 30 s. It goes back to $OLD with those settings, and is upgraded again.
Then the copy is restored. It must be refused until it is adopted too. In the control the node does not go back.
"""

from harness import *

FIRST = os.environ["TIDEWIRE_OLD"]
OLD, SHORT = os.environ.get("OLD", FIRST), ["--ttl", "30s", "--max-clock-error", "2s"]
node = Node("node", program=FIRST).start()
paid = node.accept([make(created=now() - 40_000) for _ in range(20)])
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
node.program = BINARY
node.start().stop()
need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *SHORT], capture_output=True).returncode == 0)
for node.program in [BINARY, BINARY if CONTROL else OLD, BINARY]:
    node.start(*SHORT).stop()
    say(node.program, [it for it in (node.folder / "network").read_text().splitlines() if it.startswith("pool")])
shutil.rmtree(node.pool)
(ROOT / "backup").rename(node.pool)
node.launch(*SHORT)
time.sleep(8)
is_refused = node.process.poll() is not None
node.stop()
say(f"the backup is refused: {is_refused}; {sum(map(node.holds_on_disk, paid))} of {len(paid)} are still on the disk")
sys.exit(0 if is_refused else 1)
