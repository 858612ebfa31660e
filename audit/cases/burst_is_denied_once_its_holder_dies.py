"""W177: A node denies the rest of a burst that an outbound peer has been delivering for over 4 s, once that peer dies.

The site has two seeds: `near`, which is empty, and the holder, behind a line of 100 kB/s. That line comes up just after the holder has accepted 3,000 payments,
and the holder is killed once the site has 250 of them ($SOME). The case fails on a 404 for one of the rest. With --control the payments are 3 s old when the line comes up.
"""

from harness import *

AGE, SOME, is_cut = 3 if CONTROL else 0, int(os.environ.get("SOME", 250)), True


class Thin(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(8192):
                sink.sendall(data), time.sleep(len(data) / 100_000)
        except OSError:
            pass
        self.close([source, sink])


holder, near = (Node(name, "--no-discovery", listens=True).start() for name in ("holder", "near"))
line = Thin(lambda: None if is_cut else holder.address)
site = Node("site", "--no-discovery", line, near).start()
time.sleep(3)
paid = holder.accept([make(size=2000) for _ in range(3000)])
time.sleep(AGE)
is_cut = False
need(until(lambda: site.status()["transactions"] > 0, 40))
began = time.time()
need(until(lambda: site.status()["transactions"] > SOME, 40))
say(f"after {time.time() - began:.1f} s of fetching: {site.get(paid[-1])}, and not_ready is {site.status()['not_ready']!r}")
holder.kill()
answers = []
for _ in range(10):
    time.sleep(4)
    answers.append(site.get(paid[-1]))
say(f"it holds {site.status()['transactions']} of 3,000. Look-ups of the last, every 4 s after the kill: {answers}")
digest = site.ask("/v1/digest")[0]
say(f"ready: {site.is_ready()}, a digest: {digest}")
sys.exit(404 in answers)
