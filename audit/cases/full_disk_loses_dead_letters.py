"""L472: The same as `cut_off_nodes_payment_expires_without_a_word`, if the disk is full when they expire."""

import runpy
import sys

sys.argv += ["--full"]
runpy.run_module("cut_off_nodes_payment_expires_without_a_word")
