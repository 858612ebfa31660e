"""N137: The same as `full_node_mends_only_a_little`, with a restart before the peer is back."""

import runpy
import sys

sys.argv += ["--restart"]
runpy.run_module("full_node_mends_only_a_little")
