"""N138: The same as `full_node_mends_only_a_little`, with a segment that is removed while the node is stopped."""

import runpy
import sys

sys.argv += ["--removed"]
runpy.run_module("full_node_mends_only_a_little")
