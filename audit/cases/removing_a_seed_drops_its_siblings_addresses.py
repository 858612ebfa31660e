"""H60: taking one seed's name out of the settings also drops the addresses of the other names in its domain.

Without discovery, a node has the seeds `a.example.org`, which stands for two listeners, and `b.example.org`. The second is taken out of
the seeds' file, and the node reloads. Then the listener of the first name that was dialled by its address is restarted. It must get its
link back. In the control the name that is taken out is `b.example.net`.

Needs `unshare`.
"""

from harness import *

isolate()
OTHER = "b.example.net" if CONTROL else "b.example.org"
(ROOT / "hosts").write_text(f"127.24.0.1 a.example.org\n127.24.0.2 a.example.org\n127.24.0.3 {OTHER}\n")
run(f"mount --bind {ROOT}/hosts /etc/hosts")
listeners = {f"127.24.0.{n}:7400": Node("listener", "--no-discovery", "--listen", f"127.24.0.{n}:7400").start() for n in (1, 2, 3)}
seeds = ROOT / "seeds"
seeds.write_text(f"a.example.org:7400\n{OTHER}:7400\n")
node = Node("node", "--no-discovery", "--seeds-file", seeds).start()
outbound = lambda: node.status()["peers"]["outbound"]
need(until(lambda: outbound() == 3))
time.sleep(2)
links = subprocess.run([BINARY, "peers", "--api", node.api], capture_output=True, text=True).stdout
seeds.write_text("a.example.org:7400\n")
node.process.send_signal(signal.SIGHUP)
need(until(lambda: "reloaded" in node.log.read_text()))
time.sleep(1)
(address,) = [it for it in list(listeners)[:2] if it in links]
listeners[address].stop()
time.sleep(1)
listeners[address].start()
is_back = until(lambda: listeners[address].status()["peers"]["inbound"] > 0, 40, 0.2)
say(f"{address} has been restarted, and is dialled again within 40 s: {is_back}")
sys.exit(0 if is_back else 1)
