"""Runs docs/grants.md as it is written, on a loopback address of its own. Its programs must lie in the working folder."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from harness import BINARY, HOST, ROOT, say

text = (Path(__file__).parents[2] / "docs/grants.md").read_text()
programs = {name: Path(name).resolve() for name in ("guide.py", "guide.js")}
for path in programs.values():
    path.write_text(path.read_text().replace("127.0.0.1", HOST))
read = 'fs.readFileSync("alice.key", "utf8"), fs.readFileSync("owner.pub", "utf8")'
script = "".join(re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)).replace("127.0.0.1", HOST)
# Only the default addresses are left to be replaced.
script = re.sub(r"(?m)^(tidewire sponsor --book (?!.*--serve).*) &", rf"\1 --serve {HOST}:7410 &", script)
script = re.sub(r"tidewire pay (?!.*--sponsor )", f"tidewire pay --sponsor {HOST}:7410 ", script)
script += f"""node -e 'import("{programs["guide.js"]}").then((it) => it.pay({read}))'\n{sys.executable} {programs["guide.py"]}"""

environment = {**os.environ, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}", "TIDEWIRE_API": f"{HOST}:7401"}
with (ROOT / "out").open("w") as out, (ROOT / "log").open("w") as log:
    command = ["bash", "-euo", "pipefail", "-c", script]
    shell = subprocess.Popen(command, cwd=ROOT, env=environment, stdout=out, stderr=log, start_new_session=True)
    try:
        shell.wait(120)
    finally:
        os.killpg(shell.pid, signal.SIGKILL)
printed, logged = (ROOT / "out").read_text(), (ROOT / "log").read_text()
say("the guide printed:", printed)
books = [
    "void 1: Alice pays Bob 5",
    "sound 3: Alice pays Bob 7",
    "sound 5: Alice pays Di 2",
    "sound 4: Alice pays Cy 1",
]
is_revoked = re.search(r"^account \d+ is void from .*\nit is refused$", printed, re.MULTILINE)
if shell.returncode or not is_revoked or sorted(printed.splitlines()[-4:]) != sorted(books):
    sys.exit(logged)
