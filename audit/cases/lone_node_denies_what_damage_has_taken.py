"""W471: The same as `damaged_only_copy_is_denied`, at a network of one."""

import runpy
import sys

sys.argv += ["--alone"]
runpy.run_module("damaged_only_copy_is_denied")
