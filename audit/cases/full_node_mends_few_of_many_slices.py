"""N137: The same as `full_node_mends_no_quiet_time`, with 300 slices hit."""

import runpy
import sys

sys.argv += ["--wide"]
runpy.run_module("full_node_mends_no_quiet_time")
