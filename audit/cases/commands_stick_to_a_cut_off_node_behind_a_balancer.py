"""N72: Behind a TCP balancer, `submit --until-relayed` and `get --wait` ask the same cut-off node again and again, on one kept connection.

A second after they began, the balancer gives new connections only to a sound node, as after a failed health check, and leaves those
that exist. With --control it closes those too. One payment each is enough.
"""

from harness import *

sound = Node("sound", "--no-discovery", listens=True).start()
other, far_end = Node("other", sound).start(), sound.address
line = Proxy(lambda: far_end)
cut_off = Node("cut-off", "--no-discovery", line).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
far_end = None
line.close()
need(until(lambda: not cut_off.is_ready()))
chosen, dials, payment = cut_off, [], make()
balancer = Proxy(lambda: dials.append(chosen) or chosen.api)
(ROOT / "payment").write_text("Ada pays Ben 10")
command = lambda *words: spawn(BINARY, *words, "--api", balancer.address, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
commands = {"submit": command("submit", "--until-relayed", ROOT / "payment"), "get": command("get", "--wait", "2m", id_of(payment))}
time.sleep(1)
chosen = sound
sound.pay(payment)
if CONTROL:
    balancer.close()
until(lambda: all(it.poll() is not None for it in commands.values()), 45)
statuses = {name: it.poll() for name, it in commands.items()}
say(f"statuses (None is still waiting): {statuses}; they dialled {dials.count(sound)} times since a sound node was offered")
need(sound.is_ready())
sys.exit(any(it != 0 for it in statuses.values()))
