"""H128: The same as `stalled_log_hangs_the_node`, with a log in JSON."""

import runpy
import sys

sys.argv += ["--json"]
runpy.run_module("stalled_log_hangs_the_node")
