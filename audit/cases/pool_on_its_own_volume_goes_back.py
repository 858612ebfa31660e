"""W372: The same as `pool_goes_back_to_a_snapshot_of_the_same_run`, with the pool on another volume."""

import runpy
import sys

sys.argv += ["--apart"]
runpy.run_module("pool_goes_back_to_a_snapshot_of_the_same_run")
