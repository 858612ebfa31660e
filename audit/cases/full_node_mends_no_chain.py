"""N137: The same as `full_node_mends_no_quiet_time`, with a chain hit."""

import runpy
import sys

sys.argv += ["--chain"]
runpy.run_module("full_node_mends_no_quiet_time")
