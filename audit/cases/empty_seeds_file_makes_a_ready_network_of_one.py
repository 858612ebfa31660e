"""W512: a seeds file is empty, as a failed download leaves it. The node was meant to join a network, and is ready all alone.

Every setting that was meant to give seeds, a token or a key, and gives none, must stop the start with an error.
"""

import os
import subprocess
import sys

from harness import BINARY, ROOT, free_address, say

FILE = ROOT / "file"


def is_refused(text: str, *flags: object, **variables: str) -> bool:
    FILE.write_text(text)
    command = [BINARY, "node", "--data-dir", ROOT / "node", "--api", free_address(), *flags]
    try:
        ended = subprocess.run([*map(str, command)], env=os.environ | variables, capture_output=True, timeout=20, check=False)
    except subprocess.TimeoutExpired:
        say("it started with", repr(text), flags, variables)
        return False
    say(ended.stderr.decode().splitlines()[0])
    return ended.returncode in (1, 2) and b"error" in ended.stderr


verdicts = [is_refused(text, "--seeds-file", FILE) for text in ("", "\n \r\n", "# None\n", "\ufeff")]
verdicts += [is_refused("", "--seeds-file", FILE, "--seed", "127.0.0.1:1"), is_refused("", "--seed", "")]
verdicts += [is_refused(f"{line}\n", "--config", FILE) for line in ("seed = []", "seed = ''", "seed = ['']", "seeds-file = ''")]
verdicts += [is_refused("", TIDEWIRE_SEED=text) for text in ("", " ", ",")]
for key in ("seeds-file", "peer", "api-token-file", "admin-token-file", "key-file", "customers-file", "config"):
    verdicts.append(is_refused("", **{f"TIDEWIRE_{key.upper().replace('-', '_')}": ""}))
verdicts += [is_refused("\n", f"--{key}-file", FILE) for key in ("api-token", "admin-token", "key")]
sys.exit(not all(verdicts))
