"""N138: The same as `full_node_mends_only_a_little`, with a segment that is removed together with its `.count`."""

import runpy
import sys

sys.argv += ["--traceless"]
runpy.run_module("full_node_mends_only_a_little")
