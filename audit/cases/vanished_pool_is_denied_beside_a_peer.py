"""W349: The same as `vanished_pool_goes_unnoticed`, at a node whose peer was down when it accepted the payment."""

import runpy
import sys

sys.argv.append("--peer")
runpy.run_module("vanished_pool_goes_unnoticed")
