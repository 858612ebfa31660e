"""W372: The same as `pool_goes_back_after_a_loss_of_power`, but the pool stays whole, and must raise no alarm."""

import runpy
import sys

sys.argv += ["--whole"]
runpy.run_module("pool_goes_back_to_a_snapshot_of_the_same_run")
