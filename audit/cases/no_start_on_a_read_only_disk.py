"""H75: the only copies on a disk that has gone read-only, as ext4 does after an error, are handed on by an import.

A lone node accepts 20 payments and is killed. Its tmpfs is remounted read-only, and imported into a peer. In the control the disk is full instead, of blocks and of inodes. Needs `unshare`.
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
status = subprocess.run([BINARY, "import", node.folder, "--api", peer.api]).returncode
arrived = sum(map(peer.holds, payments))
say(f"`import` exits with {status}; {arrived} of 20 have reached the peer")
sys.exit(0 if status == 0 and arrived == 20 else 1)
