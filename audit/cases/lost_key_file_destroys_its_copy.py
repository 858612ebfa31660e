"""L103: A node's key file is lost, and its second copy is intact. `verify` calls that damage. The runbook's next line starts
the node, which silently makes a new key and overwrites the copy. The key is gone, and who pins it never links again.

In the control the file is emptied, and the node goes by the copy.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say, until

key, copy = ROOT / "key", ROOT / "key.tidewire-copy"
node = Node("node", "--key-file", key, listens=True).start()
public, secret = node.status()["key"], key.read_text()
peer = Node("peer", "--no-discovery", "--peer", f"{public}@{node.address}").start()
need(until(peer.is_ready))
node.stop()
key.write_text("") if CONTROL else key.unlink()
command = [BINARY, "verify", "--data-dir", node.folder, "--key-file", key]
say("verify:", subprocess.run(command, capture_output=True, check=False).returncode)
node.launch()
until(lambda: node.process.poll() is not None or node.ask("/healthz")[0] == 200, 10)
is_linked: bool = until(lambda: node.status().get("peers", {}).get("inbound"), 6)
is_kept: bool = any(it.exists() and secret in it.read_text() for it in (key, copy))
is_logged: bool = "key" in node.log.read_text().split(" stopped")[-1]
say(f"the key is on the disk: {is_kept}; the log tells of it: {is_logged}; its peer links: {is_linked}")
sys.exit(int(not is_kept))
