"""T108: `submit --whole` goes on for 30 s for each 64 lines of its slow lane when its only node has died, if a later line was accepted.

The input is a chain of 3,000 whose first parent is late, and then 200 unrelated payments. After 10 s the node is killed for good.
With the default patience of 30 s it should end after about 40 s. In the control there are no unrelated payments.
"""

from harness import *

node = Node("node").start()
need(until(node.is_ready))
chain = [make()]
for _ in range(3000):
    chain.append(make(chain[-1:], size=150))
lines = chain[1:] + [make() for _ in range(0 if CONTROL else 200)]
(ROOT / "input").write_text("".join(it.hex() + "\n" for it in lines))
command = [BINARY, "submit", "--api", node.api, "--whole", "--format", "hex", "--quiet", ROOT / "input"]
submit = spawn(*command, stdout=open(ROOT / "output", "w"), stderr=subprocess.DEVNULL)
time.sleep(10), node.kill()
has_ended = until(lambda: submit.poll() is not None, 130, 0.2)
say("it has ended" if has_ended else "it still runs", f"with {len((ROOT / 'output').read_text().split())} of {len(lines)} lines answered")
sys.exit(not has_ended)
