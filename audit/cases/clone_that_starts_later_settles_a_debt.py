"""W98: A dialler that was cloned from another's disk passes for that one, though it starts only after that has died.

Two diallers run from copies of one folder, each under the same path, as two containers or virtual machines of
one image do. Both come from one IP address, as behind a NAT or a TCP proxy. A listener that has just restarted is fetching a
backlog from one of them, which is then killed, and the other is started. The listener must not deny the rest until it is back. With --control the file
`secret` is removed from the copy. It needs `unshare`, to give each dialler mounts of its own.
"""

import shutil
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

Node.timeout_s = 10

(ROOT / "data").mkdir()
contained = ROOT / "contained"
contained.write_text(
    f"""#!/bin/sh
exec unshare -Urm sh -c 'mount --bind "$3" {ROOT}/data && shift 3 && exec "$0" node --data-dir {ROOT}/data "$@"' {BINARY} "$@"
"""
)
contained.chmod(0o755)

listener = Node("listener", "--no-discovery", listens=True).start()
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listener, program=contained)
twin = Node("twin", "--no-discovery", listener, program=contained)
holder.folder.mkdir()
need(until(holder.start().is_ready), "the first dialler is not ready")
holder.stop()
shutil.copytree(holder.folder, twin.folder)
if CONTROL:
    (twin.folder / "secret").unlink()
holder.start()
need(until(lambda: all(it.is_ready() for it in (listener, holder))), "the nodes are not ready")

listener.stop()
time.sleep(7)
payments = holder.accept([make(size=4000) for _ in range(600)])
time.sleep(7)
listener.start()
need(until(lambda: listener.status()["peers"]["inbound"] == 1, 40), "the dialler did not come back")
time.sleep(4)
status = listener.status()
need(0 < status["transactions"] < 500 and listener.get(make()) == 503, "the listener is not fetching the backlog")
holder.kill()
twin.start()
say(f"the holder is killed; the listener has {status['transactions']} of 600, and says: {status['not_ready']}")

killed_at = time.time()
denies = until(lambda: listener.get(make()) == 404 and 404 in map(listener.get, payments), 25, 0.2)
answers, digest = [listener.get(it) for it in payments], listener.json("/v1/digest")
need(set(answers) != {200}, "all had come")
say(f"{time.time() - killed_at:.1f} s later {answers.count(404)} get 404, and {answers.count(503)} get 503;")
say(f"ready: {listener.is_ready()}; digest: {digest.get('count', 'refused')}")
is_kept = not denies and 404 not in answers and "count" not in digest

holder.start()
recovers = until(lambda: listener.json("/v1/digest").get("count") == 600 and listener.get(make()) == 404, 60, 0.2)
say(f"with the holder back, the listener {'holds all' if recovers else 'does not recover'}")
sys.exit(0 if is_kept and recovers else 1)
