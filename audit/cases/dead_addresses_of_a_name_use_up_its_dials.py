"""T496: A pinned name has eight addresses, and all but one drop every packet. Each of five new nodes must link with its first dial."""

import sys

from harness import isolate, say, until
from private_network import host, name_server, wire

isolate()
name_server(lambda _: [f"10.2.0.{number}" for number in range(8, 0, -1)])
wire(lambda _, receiver, __: receiver not in range(2, 9))
host(1)
nodes = [host(number, "--peer=relay.test:7400", "--log-level=debug", listens=False) for number in range(11, 16)]
is_linked = until(lambda: all(node.is_ready() for node in nodes))
failures = [node.log.read_text().count("cannot dial") for node in nodes]
say(f"linked: {is_linked}; dials that failed: {failures}")
sys.exit(0 if is_linked and not any(failures) else 1)
