"""T186: The same as `start_beside_one_wrong_clock_never_ends`, if that clock is eight hours behind."""

import runpy
import sys

sys.argv.append("--lifetime")
runpy.run_module("start_beside_one_wrong_clock_never_ends")
