"""L15: A copy that gave its file the whole length first loses records if it pauses, and later opens the file again by name.

A lone node starts during the first pause, and is restarted in the second. In the control the copy is done before the start.
"""

from harness import *

node = Node("node").start()
payments = node.accept([make() for _ in range(1000)])
node.stop(), node.start(), time.sleep(2), node.stop()
segment = node.segments()[0]
whole = segment.read_bytes()
segment.unlink()


def copy(start, end):
    with open(segment, "r+b") as file:
        file.seek(start)
        file.write(whole[start:end])


with open(segment, "wb") as file:
    os.posix_fallocate(file.fileno(), 0, len(whole))
copy(0, len(whole) if CONTROL else 150_000)
node.start(), time.sleep(3)
CONTROL or copy(150_000, 300_000)
time.sleep(7), node.stop(), node.start(), time.sleep(2)
CONTROL or copy(300_000, len(whole))
until(lambda: node.status()["transactions"] == 1000, 20, 0.5)
node.stop(), node.start()
lost = sum(not node.holds(it) for it in payments)
say(f"{lost} of 1,000 are lost")
sys.exit(bool(lost))
