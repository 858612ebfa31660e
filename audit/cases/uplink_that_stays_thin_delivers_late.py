"""T259: `thin-uplink-long.toml`, simulated, with the promised 10 s in place of 30. One node is offered twice its uplink for minutes."""

import sys

from simulating import delivers_as_promised

sys.exit(0 if delivers_as_promised("thin-uplink-long.toml") else 1)
