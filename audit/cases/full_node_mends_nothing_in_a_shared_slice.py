"""N137: The same as `full_node_mends_only_a_little`, where the peer has other payments of that slice."""

import runpy
import sys

sys.argv += ["--shared"]
runpy.run_module("full_node_mends_only_a_little")
