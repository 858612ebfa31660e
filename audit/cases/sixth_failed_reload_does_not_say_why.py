"""T214: Six reloads within a minute fail, each for another reason. The last is not logged, even at `log-level = "debug"`.

In the control only the last is tried.
"""

import signal
import sys
import time

from harness import CONTROL, ROOT, Node, say, until

settings = ROOT / "tidewire.toml"
settings.write_text("")
node = Node("node", "--config", settings, "--log-level", "debug").start()
for number in range(6 if CONTROL else 1, 7):
    settings.write_text(f'seed = ["mistake-{number}"]\n')
    node.process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
has_said = until(lambda: "mistake-6" in node.log.read_text(), 5)
say(node.log.read_text().splitlines()[-1])
sys.exit(0 if has_said else 1)
