"""T110: a sound lone node answers `busy` to a repeat while expiry rewrites its segment. With --control nothing expires."""
import collections, random, sys, threading, time
from harness import CONTROL, Node, framed, make, now, say
node = Node("node").start("--ttl", "1h" if CONTROL else "15s", "--max-clock-error", "5s")
end, fresh, seen, bad, swaps = time.time() + 60, collections.deque(maxlen=40), collections.Counter(), [], []
def load():
    while time.time() < end:
        node.batch([make(created=now() - 4000) for _ in range(30)])
        young = make(created=now() + 4000)
        if node.submit(young) == "accepted": young_ones.append((time.time(), young))
        time.sleep(0.05)
def repeat():
    while time.time() < end:
        due = [it for at, it in young_ones[-400:] if 14 < time.time() - at < 22]
        if not due: time.sleep(0.1); continue
        answer = node.json("/v1/batches", framed(due[::4]))
        for it in answer.get("results", [answer]): seen[it.get("code"), it.get("detail")] += 1
        if any(it.get("code") != "accepted" for it in answer.get("results", [answer])): bad.append(time.time())
def watch():
    inodes = {}
    while time.time() < end:
        for it in node.segments():
            try: inode = it.stat().st_ino
            except OSError: continue
            if inodes.setdefault(it, inode) != inode: inodes[it] = inode; swaps.append(time.time())
        time.sleep(0.005)
young_ones = []
threads = [threading.Thread(target=it) for it in (load, repeat, repeat, watch)]
[it.start() for it in threads]; [it.join() for it in threads]
near = sum(any(abs(at - it) < 0.25 for it in swaps) for at in bad)
say(dict(seen), f"{len(swaps)} rewrites; {near} of {len(bad)} refusals within 0.25 s of one; damage_found {node.status()['damage_found']}")
sys.exit(1 if bad else 0)
