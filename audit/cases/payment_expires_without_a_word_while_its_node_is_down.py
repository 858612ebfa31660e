"""L472: The same as `cut_off_nodes_payment_expires_without_a_word`, if the node has been killed meanwhile."""

import runpy
import sys

sys.argv += ["--killed"]
runpy.run_module("cut_off_nodes_payment_expires_without_a_word")
