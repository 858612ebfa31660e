"""W471: The same as `damaged_only_copy_is_denied`, if its segment is removed without a trace, and was among very many."""

import runpy
import sys

sys.argv += ["--removed", "--many"]
runpy.run_module("damaged_only_copy_is_denied")
