"""H16: Two ways in which a full disk keeps a node from starting. It mounts a small tmpfs, by way of `unshare -Urnm`.

1. No file can be created (here no inode is left; other file systems may say the same when no block is). A running
node lives through that, but one that is restarted exits, so it serves nothing and never deletes what has expired.
2. The disk is full at the very first start with `--key-file`. An empty key file stays, and the node refuses to start
even after room has been made.
"""

import atexit
import subprocess
import sys

from harness import Node, isolate, make, need, until

Node.timeout_s = 30

isolate()


def mount(node):
    node.folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,nr_inodes=64", "none", node.folder], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", node.folder])


def fill(node, blocks, inodes):
    try:
        for number in range(64 if inodes else 1):
            (node.folder / f"other-{number}").write_bytes(bytes(2 << 20 if blocks else 0))
    except OSError:
        pass


def starts(node, *flags):
    node.launch(*flags, stderr=subprocess.PIPE, text=True)
    until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200)
    return node.process.poll() is None or print("    it exits:", " ".join(node.process.stderr.read().split())) or False


def restart(name, blocks, inodes):
    node, payment = Node(name), make(payload=400)
    mount(node)
    node.start().accept([payment])
    fill(node, blocks, inodes)
    before = node.get(payment)
    node.kill()
    after = starts(node) and node.get(payment)
    print(f"{name}: GET gave {before} before the restart, and {after} after it")
    return after == 200


def first_start():
    node = Node("key")
    mount(node)
    node.start().stop()
    fill(node, True, False)
    starts(node, "--key-file", node.folder / "key") and node.stop()
    (node.folder / "other-0").unlink()
    has_started = starts(node, "--key-file", node.folder / "key")
    print(f"key: with room again, it starts: {has_started}")
    return has_started


need(restart("control-no-blocks", True, False), "the control failed")
sys.exit(0 if all([restart("no-inodes", False, True), first_start()]) else 1)
