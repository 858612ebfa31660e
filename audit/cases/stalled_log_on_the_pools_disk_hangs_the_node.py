"""H128: The same as `stalled_log_hangs_the_node`, with the log on the pool's disk, which hangs."""

import runpy
import sys

sys.argv += ["--disk"]
runpy.run_module("stalled_log_hangs_the_node")
