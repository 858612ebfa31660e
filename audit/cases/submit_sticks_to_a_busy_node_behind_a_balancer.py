"""N72: Behind a TCP balancer, `submit` never leaves a node that has turned busy, since its retries keep the one connection to that alive.

A line comes every 2 s. The first node fills up. From then on the balancer gives new connections only to the sound one, as after a
failed health check, and leaves those that exist, as Kubernetes and HAProxy do. With --control it closes those too.
"""

from harness import *

sound = Node("sound", listens=True).start()
small = Node("small", sound, "--max-pool-size", "16MiB").start()
need(until(lambda: sound.is_ready() and small.is_ready()))
chosen, dials = small, []
balancer = Proxy(lambda: dials.append(chosen) or chosen.api)
files = {"stdout": open(ROOT / "ids", "w"), "stderr": open(ROOT / "errors", "w")}
submit = spawn(BINARY, "submit", "--format", "lines", "--api", balancer.address, stdin=subprocess.PIPE, bufsize=0, **files)
numbers = itertools.count()


def pay(count):
    for _ in range(count):
        if submit.poll() is None:
            submit.stdin.write(b"payment %d\n" % next(numbers))
            time.sleep(2)


pay(1)
while "busy" not in small.batch([make(size=60_000) for _ in range(60)]):
    pay(1)
need(until(lambda: small.submit(make(size=20)) == "busy", 10, 0.001), "the node is not full")
need(sound.is_ready() and sound.submit(make()) == "accepted", "the other does not serve")
chosen = sound
if CONTROL:
    balancer.close()
pay(22)
submit.stdin.close()
status, answers = submit.wait(), (ROOT / "ids").read_text().split()
say(f"status {status}; {answers.count('-')} of {len(answers)} lines failed; it dialled {dials.count(sound)} times since the node was full")
print(*(ROOT / "errors").read_text().splitlines()[-2:], sep="\n")
need(sound.submit(make()) == "accepted", "the other does not serve")
sys.exit(status != 0)
