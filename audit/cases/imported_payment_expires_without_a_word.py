"""L472: The same as `cut_off_nodes_payment_expires_without_a_word`, for what the node has imported."""

import runpy
import sys

sys.argv += ["--imported"]
runpy.run_module("cut_off_nodes_payment_expires_without_a_word")
