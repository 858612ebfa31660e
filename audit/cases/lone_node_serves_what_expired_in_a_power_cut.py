"""W265: A network of one, with no time service, is without power for longer than a payment lives, and its node starts at the boot.
The uptime shows none of that, so it serves the payment for another lifetime. In the control there is no reboot.
"""

import runpy
import sys

sys.argv += ["--power-cut"]
runpy.run_module("lone_node_ignores_the_uptime_since_its_reboot")
