"""N137: The same as `full_node_mends_only_a_little`, with a sector that cannot be read."""

import runpy
import sys

sys.argv += ["--sector"]
runpy.run_module("full_node_mends_only_a_little")
