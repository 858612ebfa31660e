"""H128: The same as `stalled_log_hangs_the_node`, where it is the relay's thread that logs."""

import runpy
import sys

sys.argv += ["--relay"]
runpy.run_module("stalled_log_hangs_the_node")
