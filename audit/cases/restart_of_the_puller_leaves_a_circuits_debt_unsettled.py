"""T292: The same as `restart_leaves_a_circuits_debt_unsettled`, if the node that pulls is restarted."""

import runpy
import sys

sys.argv.append("--puller")
runpy.run_module("restart_leaves_a_circuits_debt_unsettled")
