"""L7: `submit` now and then exits with status 0, and says nothing, though no node took the payment.

A submission that fails at once sets `has_given_up` before its handle is in the channel. The main thread then finds
the channel empty, and is done. It is a race, so this runs the command many times on one core, against an address
where no node is.
"""

import collections
import os
import subprocess
import sys

from harness import BINARY, ROOT, free_address, say

os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
(ROOT / "payment").write_text("Ada pays Ben 10")
command = [BINARY, "submit", ROOT / "payment", "--api", free_address(), "--patience", "0s"]
statuses = collections.Counter(subprocess.run(command, capture_output=True).returncode for _ in range(5000))
say("exit statuses, all of which should be 3:", dict(statuses))
sys.exit(1 if statuses[0] else 0)
