"""H69: A node in a container that starts afresh on a new volume is no longer known again: its peer is not ready until the stamps expire.

The holder runs as docs/installing.md has it: a volume is mounted on its data folder. It has an address of its own. It is killed while a peer is
fetching a backlog, and started on a new, empty volume: same machine, same host name, same path, same address. What only it held is lost, and the
peer must become ready and give a digest. With --control the same volume is emptied instead. With --dialler the holder dials, which is T600.
With --remount the holder keeps its folder, whole, and only its file system is mounted anew under another device number. It needs `unshare`.
"""

from harness import *

DIALLER, REMOUNT = "--dialler" in sys.argv, "--remount" in sys.argv
for name in ("data", "lower", "work", "spare"):
    (ROOT / name).mkdir()
mount = f"mount --bind \"$3\" {ROOT}/data"
if REMOUNT:  # As a container's own file system, or NFS, it gets the first device number that is free.
    mount = f"for n in $(seq ${{OTHERS:-0}}); do mount -t tmpfs none {ROOT}/spare; done; mount -t overlay overlay -o lowerdir={ROOT}/lower,upperdir=\"$3\",workdir={ROOT}/work {ROOT}/data"
contained = ROOT / "contained"
contained.write_text(f"""#!/bin/sh
exec unshare -Urm sh -c '{mount} && shift 3 && exec "$0" node --data-dir {ROOT}/data "$@"' {BINARY} "$@"
""")
contained.chmod(0o755)

node = Node("node", "--no-discovery", listens=DIALLER)
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listens=not DIALLER, program=contained)
holder.flags.append(node) if DIALLER else node.flags.append(holder)
holder.folder.mkdir()
holder.start(), node.start()
need(until(lambda: node.is_ready() and holder.is_ready()), "the nodes are not ready")
node.stop()
for _ in range(20):
    holder.accept([make(size=4000, created=now() - n * 997) for n in range(20)])
    time.sleep(0.2)
time.sleep(4)
node.start()
need(until(lambda: node.status()["transactions"] > 20), "no backlog comes")
holder.kill()
need(node.status()["transactions"] < 400, "all had come")
if REMOUNT:
    holder.environment["OTHERS"] = "0" if CONTROL else "3"
elif CONTROL:
    for it in list(holder.folder.iterdir()):
        shutil.rmtree(it) if it.is_dir() else it.unlink()
else:
    holder.folder.rename(ROOT / "set-aside")
    holder.folder.mkdir()
holder.start()
is_whole = lambda it: it.is_ready() and "count" in it.json("/v1/digest")
is_kept = until(lambda: is_whole(node) and is_whole(holder), int(os.environ.get("WAIT", 75)), 0.2)
for it in (node, holder):
    status = it.status()
    say(f"{it.folder.name}: /readyz {it.ask('/readyz')[0]}, digest {it.ask('/v1/digest')[0]}, unknown ID {it.get(make())}, holds {status['transactions']}; {status['not_ready']}")
sys.exit(0 if is_kept else 1)
