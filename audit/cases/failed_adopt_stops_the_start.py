"""H59: an `adopt` that fails on a full disk has changed the pool's label, so the node no longer starts with its settings.

A node's disk, a tmpfs, fills up. `adopt` with another `ttl` fails, and says so. The node must then start with the settings that it had.
Give the program of an earlier release as an argument to have that fill the pool: then it starts with neither. The control runs no `adopt`.

Needs `unshare`.
"""

from harness import *

isolate()
node = Node("node", program=next((it for it in sys.argv[1:] if not it.startswith("--")), BINARY))
node.folder.mkdir()
run(f"mount -t tmpfs -o size=2m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
node.start().pay(make())
node.stop()
node.program = BINARY
subprocess.run(f"cat /dev/zero > {node.folder}/filler", shell=True, stderr=subprocess.DEVNULL)
if not CONTROL:
    need(subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--ttl", "1h"]).returncode != 0, "`adopt` did not fail")


def starts(*flags):
    node.launch(*flags)
    until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200)
    return (node.process.poll() is None, node.stop())[0]


with_old, with_new = starts(), starts("--ttl", "1h")
say(f"it starts with the old settings: {with_old}; with the new: {with_new}")
sys.exit(0 if with_old else 1)
