"""H571: Another user's program holds the name of a control socket, and says that it has reloaded. `tidewire reload` must not
exit with 0 while the node at that address still has its old settings. It must run as root.

The node listens on all addresses, so it gets its own name and does not even warn. In the control nobody else holds a name.
"""

import os
import socket
import subprocess
import sys
import threading

from harness import BINARY, CONTROL, Node, need, say, until

STRANGER = 61_002


def claim_success(server: socket.socket) -> None:
    while True:
        with server.accept()[0] as caller:
            caller.recv(64)
            caller.sendall(b"ok reloaded its settings")


need(os.geteuid() == 0, "only root can be several users")
with socket.create_server(("0.0.0.0", 0)) as probe:
    port = probe.getsockname()[1]
if not CONTROL:
    # The kernel tells callers who has made the socket listen.
    os.seteuid(STRANGER)
    other = socket.create_server(f"\0tidewire/127.0.0.1/{port}", family=socket.AF_UNIX)
    os.seteuid(0)
    threading.Thread(target=claim_success, args=(other,), daemon=True).start()
node = Node("node")
node.api = f"0.0.0.0:{port}"
need(until(node.start().is_ready))
status = subprocess.run([BINARY, "reload", "--api", f"127.0.0.1:{port}"], timeout=60, check=False).returncode
has_reloaded = until(lambda: "reloaded" in node.log.read_text(), 2)
say("status:", status, "; the node has reloaded:", has_reloaded)
sys.exit(int(status == 0 and not has_reloaded))
