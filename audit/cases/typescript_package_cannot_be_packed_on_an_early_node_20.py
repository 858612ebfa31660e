"""T318: The README's `npm ci && npm pack` fails on Node.js 20.8, though the package needs only 20.3: the pinned compiler does not start there.

$EARLY_NODE names the folder with such a `node` and `npm`, as from `micromamba create -p DIR -c conda-forge nodejs=20.8`.
In the control the usual Node.js is used.
"""

import os
import shutil
import subprocess
import sys

from harness import CONTROL, ROOT, need, say

if not CONTROL:
    need("EARLY_NODE" in os.environ, "EARLY_NODE is not set")
    os.environ["PATH"] = f"{os.environ['EARLY_NODE']}:{os.environ['PATH']}"
folder = shutil.copytree("clients/typescript", ROOT / "package", ignore=shutil.ignore_patterns("node_modules", "dist"))
packed = subprocess.run("npm ci && npm pack", shell=True, cwd=folder, capture_output=True, text=True, check=False)
say(f"status {packed.returncode}", [it[:90] for it in packed.stderr.splitlines() if "Error [" in it])
sys.exit(1 if packed.returncode else 0)
