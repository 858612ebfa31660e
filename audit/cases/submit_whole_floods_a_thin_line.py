"""T101: on a thin line, `submit --whole` gives up on sound payments, though its node is ready and idle. It first showed H77.

The line has 256 kbit/s. The input is 100 payments of 20 kB, each followed by one of 400 B, which the line carries in 70 s. The case fails unless each gets an ID.
With --control the same lines are sent as payloads, without --whole, for which the limit of 128 KiB under way still holds.
"""

from harness import *

RATE, LARGE, COUNT, SMALL = (os.environ.get(*it) for it in [("RATE", "256kbit"), ("LARGE", 20_000), ("COUNT", 100), ("SMALL", 1)])
isolate()
node = Node("node").start()
run("ip link set lo mtu 1500")
run("tc qdisc add dev lo root handle 1: htb")
run(f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}")
run("tc qdisc add dev lo parent 1:1 bfifo limit 64kb")
run(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.api.split(':')[1]} 0xffff flowid 1:1")
lines = [make(size=size) for _ in range(int(COUNT)) for size in [int(LARGE)] + [400] * int(SMALL)]
(ROOT / "input").write_text("".join(it.hex() + "\n" for it in lines))
began, most = time.time(), [0]


def watch_the_queues():
    port = f":{int(node.api.split(':')[1]):04X}"
    while True:
        rows = [it.split() for it in open("/proc/net/tcp")][1:]
        most[0] = max(most[0], sum(int(it[4].split(":")[0], 16) for it in rows if it[2].endswith(port) and it[3] == "01"))
        time.sleep(0.5)


threading.Thread(target=watch_the_queues, daemon=True).start()
done = subprocess.run([BINARY, "submit", "--quiet", *([] if CONTROL else ["--whole"]), "--format", "hex", "--api", node.api, ROOT / "input"], capture_output=True, text=True, timeout=300)
ids = [it for it in done.stdout.split() if it != "-"]
say(f"status {done.returncode} after {time.time() - began:.0f} s, with {len(ids)} IDs of {len(lines)}.", *[it[-150:] for it in done.stderr.splitlines()[:1] + done.stderr.splitlines()[-2:]])
say(f"the node holds {node.status()['transactions']}. Up to {most[0] // 1024} KiB waited in the client's sockets")
sys.exit(done.returncode != 0 or len(ids) != len(lines))
