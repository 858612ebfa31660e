"""N138: The same as `full_node_mends_only_a_little`, with a third of the pool, while a backlog with earlier stamps waits."""

import runpy
import sys

sys.argv += ["--much"]
runpy.run_module("full_node_mends_only_a_little")
