"""H75: a node neither starts, nor can be verified, on a disk that has gone read-only, as ext4 does after an error. So the only copies on it are never handed on.

A lone node accepts 20 payments and is killed. Its tmpfs is remounted read-only, and it is started with a peer. In the control the disk is full instead, of blocks and of inodes. Needs `unshare`.
"""

from harness import *

isolate()
node = Node("node")
node.folder.mkdir()
run(f"mount -t tmpfs -o size=2m,nr_inodes=64 tmpfs {node.folder}")
atexit.register(run, f"umount -l {node.folder}")
payments = node.start().accept([make() for _ in range(20)])
node.kill()
if CONTROL:
    subprocess.run(f"cd {node.folder}; cat /dev/zero > filler; touch $(seq 64)", shell=True, stderr=subprocess.DEVNULL)
else:
    run(f"mount -o remount,ro {node.folder}")
say("`verify` exits with", subprocess.run([BINARY, "verify", "--data-dir", node.folder]).returncode)
peer = Node("peer", listens=True).start()
node.launch(peer)
until(lambda: node.process.poll() is not None or all(map(peer.holds, payments)), 30)
say(node.log.read_text().splitlines()[-1])
arrived = sum(map(peer.holds, payments))
say(f"running: {node.process.poll() is None}; {arrived} of 20 have reached the peer")
sys.exit(0 if arrived == 20 else 1)
