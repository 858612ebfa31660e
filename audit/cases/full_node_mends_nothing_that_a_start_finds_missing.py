"""N137: The same as `full_node_mends_no_quiet_time`, with a file that is cut short while the node is stopped."""

import runpy
import sys

sys.argv += ["--wide", "--cut", "--stopped"]
runpy.run_module("full_node_mends_no_quiet_time")
