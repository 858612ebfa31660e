"""N68: With the first form of the slow lane, `submit --whole` loses the end of a long sound chain whose first line once had to wait.

Default settings, healthy nodes, and a round trip of 150 ms to the node. The input is a chain of 20,000. The first line's parent is paid at another node 10 s late.
With --control it is paid 2 s late, so that no line is turned down.
"""

from harness import *


class Far(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(0.075), sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


core = Node("core", listens=True).start()
node = Node("node", core).start()
need(until(lambda: core.is_ready() and node.is_ready()))
chain = [make()]
for _ in range(20_000):
    chain.append(make(chain[-1:], size=120))
(ROOT / "input").write_text("".join(it.hex() + "\n" for it in chain[1:]))
threading.Timer(2 if CONTROL else 10, core.pay, chain[:1]).start()
command = [BINARY, "submit", "--api", Far(lambda: node.api).address, "--whole", "--format", "hex", "--quiet", ROOT / "input"]
done = subprocess.run(command, capture_output=True, text=True, timeout=260)
refused = done.stdout.split().count("-")
say(f"status {done.returncode}. {refused} of 20,000 lines were refused. The node holds {node.status()['transactions']}.", *done.stderr.splitlines()[:1])
sys.exit(bool(refused))
