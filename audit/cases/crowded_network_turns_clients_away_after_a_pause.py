"""T180: `crowded.toml`, simulated with 60 nodes. Their processors carry the load, but not after half of them have paused for 3 s.

Control: none pauses.
"""

import sys

from harness import CONTROL
from simulating import is_kept

CHANGES = ["network.nodes=60", "network.listening=0.6", "network.cores=0.02", "load.rate=1000", "warm_up='10s'", "duration='18s'"]

sys.exit(0 if is_kept("busy", "crowded.toml", *CHANGES, *(["fault=[]"] if CONTROL else [])) else 1)
