"""T302: Why a node could not start goes to standard error, which systemd files as `info` unless the unit says otherwise.

So the runbook's first command, `journalctl --priority warning`, showed nothing of it. The port is taken here.
"""

import pathlib
import socket
import sys

from harness import ROOT, Node, compile_library, need, say

journal = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
journal.bind(path := str(ROOT / "socket"))
node = Node("node", "--log-format", "journal", listens=True)
node.environment.update(LD_PRELOAD=compile_library("other_journal"), JOURNAL=path)
node.start().stop()
need(not node.log.read_text(), "a sound run writes to standard error")
host, port = node.address.split(":")
squatter = socket.create_server((host, int(port)))
node.launch()
need(node.process.wait(30) == 1 and node.log.read_text().startswith("error: "), "the node did not fail")
unit = pathlib.Path("deploy/tidewire.service").read_text().splitlines()
level = dict(it.split("=", 1) for it in unit if it.startswith("Syslog")).get("SyslogLevel", "info")
say(f"the unit files this as {level}: {node.log.read_text()}")
sys.exit(int(level not in ("err", "warning")))
