"""N74: With no fault, `submit --whole` of a chain, in order, fails behind a balancer whose
two nodes are sound but not peers of each other: three links lie between, each with a round trip of 100 ms.

Its 64 connections lie at both, so each payment waits for its parent to be relayed from the other. With --control all go to one node.
"""

from harness import *
import queue


class LongLine(Proxy):
    def copy(self, source, sink):
        under_way = queue.Queue()

        def deliver():
            try:
                while (item := under_way.get())[1]:
                    time.sleep(max(0, item[0] - time.time()))
                    sink.sendall(item[1])
            except OSError:
                pass
            self.close([source, sink])

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                under_way.put((time.time() + 0.05, data))
        except OSError:
            pass
        under_way.put((0, b""))


row = [Node("node", "--no-discovery", listens=True) for _ in range(4)]
for number, node in enumerate(row):
    neighbours = row[max(0, number - 1) : number] + row[number + 1 : number + 2]
    node.start(*[LongLine(lambda it=it: it.address) for it in neighbours])
need(until(lambda: all(it.is_ready() for it in row)))
time.sleep(5)
turns = itertools.cycle([row[0]] if CONTROL else [row[0], row[-1]])
balancer, chain = Proxy(lambda: next(turns).api), [make()]
for _ in range(399):
    chain.append(make([chain[-1]]))
began, lines = time.time(), "".join(f"{it.hex()}\n" for it in chain)
done = subprocess.run([BINARY, "submit", "--whole", "-f", "hex", "--api", balancer.address], input=lines, text=True, capture_output=True)
say(f"status {done.returncode} after {time.time() - began:.0f} s; {done.stdout.split().count('-')} of {len(chain)} lines failed")
print(*[it for it in done.stderr.splitlines() if it.startswith("error")][:1])
sys.exit(done.returncode != 0)
