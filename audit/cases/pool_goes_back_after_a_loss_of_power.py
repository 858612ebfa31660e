"""W372: The same as `pool_goes_back_to_a_snapshot_of_the_same_run`, after a loss of power that has taken the last pledge."""

import runpy
import sys

sys.argv += ["--power"]
runpy.run_module("pool_goes_back_to_a_snapshot_of_the_same_run")
