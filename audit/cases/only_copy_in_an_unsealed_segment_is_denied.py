"""W471: The same as `damaged_only_copy_is_denied`, if no index has the payment's ID."""

import runpy
import sys

sys.argv += ["--unsealed"]
runpy.run_module("damaged_only_copy_is_denied")
