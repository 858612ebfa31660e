"""L10: The same as `payment_of_a_wrong_clock_expires_without_a_word`, if the node's peers share the error."""

import runpy
import sys

sys.argv += ["--most"]
runpy.run_module("payment_of_a_wrong_clock_expires_without_a_word")
