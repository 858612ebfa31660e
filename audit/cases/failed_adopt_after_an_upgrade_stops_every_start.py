"""H71: H59 is back for a pool that an earlier release has filled: after an `adopt` that fails on a full disk, the node starts under no settings.

$TIDEWIRE_OLD (0.1.0 or 9969ad98) fills the pool, and the disk, a tmpfs, fills up. This release's `adopt` with another `ttl` fails, and says so.
The node must then start with the settings that it had, or be curable as the runbook says. The control runs no `adopt`. Needs `unshare`.
"""

from harness import *

isolate()
node = Node("node", program=os.environ["TIDEWIRE_OLD"])
node.folder.mkdir()
run(f"mount -t tmpfs -o size=2m tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
node.start().pay(make())
node.stop()
node.program = BINARY
subprocess.run(f"cat /dev/zero > {node.folder}/filler", shell=True, stderr=subprocess.DEVNULL)
adopt = lambda *flags: subprocess.run([BINARY, "adopt", "--data-dir", node.folder, *flags]).returncode
CONTROL or need(adopt("--ttl", "1h") != 0, "`adopt` did not fail")


def starts(*flags):
    node.launch(*flags)
    until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200)
    return (node.process.poll() is None, node.stop())[0]


with_old = starts()
say(f"it starts with its old settings: {with_old};", node.log.read_text().splitlines()[-1])
if not with_old:
    say("with the new:", starts("--ttl", "1h"), "; `adopt` of the old ones exits with", adopt(), "; it then starts:", starts())
sys.exit(0 if with_old else 1)
