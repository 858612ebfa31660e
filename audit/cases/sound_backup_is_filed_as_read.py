"""W174: A node denies payments that it accepted for 5 s, while an intact copy of them lies in its pool and it has just compared that.

Twenty records of a sealed segment are damaged, which the node has not noticed. A sound backup is renamed over the file. In the control the records are not damaged.
"""

from harness import *

node = Node("node", "--ttl", "120s", "--max-clock-error", "2s").start()
paid = node.accept([make() for _ in range(100)])
time.sleep(10), node.pay(make()), time.sleep(2)
segment = node.segments()[0]
shutil.copy(segment, ROOT / "backup")
CONTROL or [node.damage(it) for it in paid[40:60]]
os.rename(ROOT / "backup", segment)
until(lambda: node.status()["damage_found"], 7)  # No client reads them before the node has looked at the copy.
began, times = time.time(), []
while time.time() - began < 12:
    times += [round(time.time() - began, 1)] * (node.get(paid[50]) == 404)
    time.sleep(0.05)
need(all(map(node.holds, paid)), "they did not come back")
say(f"404 from {times[0]} to {times[-1]} s after it compared the copy, and then 200" if times else "no 404")
sys.exit(bool(times))
