"""H1265: The write of a grant is torn after just as many digits as a revocation has. That passes for a
whole line, and `revoke` and `grant` refuse the register. In the control it is torn one digit later.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, say
from sponsoring import OWNER_KEY, Sponsor

bank, register = Sponsor("bank"), OWNER_KEY.with_name(f"{OWNER_KEY.name}.register")
register.write_text((text := register.read_text()) + text[: 176 + CONTROL])
flags = ["--owner-key", str(OWNER_KEY), "--sponsor", bank.key, "--print-for", "2030-01-01T00:00:00Z"]
say("revoke ends with", status := subprocess.run([BINARY, "revoke", *flags], check=False).returncode)
sys.exit(int(status != 0))
