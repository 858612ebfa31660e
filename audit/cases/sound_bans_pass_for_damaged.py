"""W118: a sound `bans.txt` that was written by hand passes for damaged from the second start on.

The file has one good line with no newline at its end (with --host-bits, it has the newline and says `192.0.2.7/24`). The node runs and is
stopped. `verify` must call the folder sound, and the next start log no error. In the control the line is as the node would write it.
"""

from harness import *

node = Node("node")
node.start().stop()
line = "192.0.2.0/24 4000000000000"
(node.folder / "bans.txt").write_text(line + "\n" if CONTROL else line.replace(".0/", ".7/") + "\n" if "--host-bits" in sys.argv else line)
node.start().stop()
verdict = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True)
node.start().stop()
errors = [it for it in node.log.read_text().splitlines() if "ERROR" in it]
say(f"verify ends with {verdict.returncode}: {verdict.stdout.splitlines()[:2]}; errors: {errors}")
sys.exit(1 if verdict.returncode or errors else 0)
