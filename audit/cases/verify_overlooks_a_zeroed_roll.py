"""T306: The same as `verify_overlooks_files_of_the_pool`, with a roll that is zeroed."""

import runpy
import sys

sys.argv += ["--roll"]
runpy.run_module("verify_overlooks_files_of_the_pool")
