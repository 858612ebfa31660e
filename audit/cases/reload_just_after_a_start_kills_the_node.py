"""H111: a reload as soon as the program runs, as from a script that starts a node and then reloads it, ends the node.

No program can outlast a signal that comes before its first instruction. `tidewire reload` sends none: it waits for the node,
and its exit status says whether the new settings are in force.
"""

import subprocess
import sys
import time

from harness import BINARY, ROOT, Node, say


def reload(node: Node) -> int:
    return subprocess.run([BINARY, "reload", "--api", node.api], timeout=60, check=False).returncode


settings = ROOT / "tidewire.toml"
settings.write_text("")
failures = []
for delay_ms in (0, 1, 2, 3, 5, 8, 12, 20, 50):
    node = Node("node", "--config", settings)
    node.launch()
    time.sleep(delay_ms / 1000)
    status = reload(node)
    time.sleep(0.5)
    if status != 0 or node.process.poll() is not None or "reloaded" not in node.log.read_text():
        failures.append((delay_ms, status, node.log.read_text()))
    node.kill()
say("failures, as milliseconds, status and log:", failures)

node.start()
settings.write_text("ttl = 'soon'\n")
is_mistake_reported = reload(node) == 1 and node.is_ready()
sys.exit(1 if failures or not is_mistake_reported else 0)
