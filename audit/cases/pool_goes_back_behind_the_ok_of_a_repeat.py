"""W372: The same as `pool_goes_back_to_a_snapshot_of_the_same_run`, if only a repeat has had an OK."""

import runpy
import sys

sys.argv += ["--repeat"]
runpy.run_module("pool_goes_back_to_a_snapshot_of_the_same_run")
