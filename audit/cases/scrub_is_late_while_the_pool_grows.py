"""W139: While a steady load fills the pool, a pass of the scrub takes more than half a `ttl`.

A node with a `ttl` of 40 s takes 1 MB/s. Every other segment is damaged 8 s after its end. Each must be mended within 25 s, which is before it expires.
The log would not tell, since it leaves out more than five such lines in a minute.
In the control the load is all there after the first 10 s.
"""

from harness import *

node, began = Node("node", "--ttl", "40s", "--max-clock-error", "1s").start(), time.time()
ended, damaged, inodes, found = {}, {}, {}, {}
while time.time() - began < (44 if CONTROL else 105):
    if not CONTROL or time.time() - began < 10:
        node.batch([make(size=2000) for _ in range(200 if CONTROL else 50)])
    for segment in node.segments()[:-1]:
        number = int(segment.name[:12])
        if time.time() - ended.setdefault(number, time.time()) > 8 and number % 2 and number not in damaged and time.time() - began < 79:
            with open(segment, "r+b") as file:
                os.pwrite(file.fileno(), b"rot!", segment.stat().st_size // 2)
                damaged[number], inodes[number] = time.time(), os.fstat(file.fileno()).st_ino
        with contextlib.suppress(FileNotFoundError):
            if number in damaged and segment.stat().st_ino != inodes[number]:
                found.setdefault(number, time.time())
    time.sleep(0.1)
need(damaged)
delays = [round(found[it] - at) if it in found else None for it, at in damaged.items()]
say("seconds until each damage was mended:", delays)
sys.exit(0 if all(it is not None and it <= 25 for it in delays) else 1)
