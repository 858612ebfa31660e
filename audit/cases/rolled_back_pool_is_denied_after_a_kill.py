"""W372: The same as `rolled_back_pool_is_denied`, if the node is killed before that."""

import runpy
import sys

sys.argv.append("--kill")
runpy.run_module("rolled_back_pool_is_denied")
