"""N137: The same as `full_node_mends_no_quiet_time`, with a chain in a file that is cut short."""

import runpy
import sys

sys.argv += ["--chain", "--cut"]
runpy.run_module("full_node_mends_no_quiet_time")
