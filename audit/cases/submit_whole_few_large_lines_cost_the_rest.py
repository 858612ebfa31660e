"""N68: with `submit --whole`, 40 large lines whose parent is missing cost the sound lines behind them.

One sound node. Every eleventh of 440 lines has 60 kB, and names a parent that nobody has. In the control those have 400 B.
"""

from harness import *

node, sound, lines = Node("node").start(), [], []
for _ in range(40):
    sound += [make() for _ in range(10)]
    lines += [make([make()], size=400 if CONTROL else 60_000), *sound[-10:]]
command = [BINARY, "submit", "--whole", "-f", "hex", "--api", node.api]
subprocess.run(command, input="\n".join(it.hex() for it in lines), text=True, capture_output=True)
held = sum(map(node.holds, sound))
say(f"{held} of {len(sound)} sound lines were accepted")
sys.exit(held < len(sound))
