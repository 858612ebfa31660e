"""H67: A reload silently drops the key of a pin that was added by command, if the settings pin the same address without one.

The settings have `peer = HOST:PORT`. The operator runs `tidewire peers add KEY@HOST:PORT`, and later reloads, with nothing changed. Then another key answers
at that address. It must get no link. In the control there is no reload. With --list-twice the settings give that address with the key and then without, and there is neither command nor reload.
"""

from harness import *

peer = Node("peer", "--no-discovery", "--key-file", ROOT / "key", listens=True).start()
keyed = f"{peer.status()['key']}@{peer.address}"
TWICE = "--list-twice" in sys.argv
node = Node("node", "--no-discovery", *(["--peer", keyed] if TWICE else []), "--peer", peer.address).start()
need(until(node.is_ready))
if not TWICE:
    run(f"{BINARY} peers add {keyed} --api {node.api}")
    if not CONTROL:
        node.process.send_signal(signal.SIGHUP)
        need(until(lambda: "reloaded" in node.log.read_text()))
peer.stop()
impostor = Node("impostor", "--no-discovery", "--listen", peer.address).start()
is_linked = until(lambda: impostor.status()["peers"]["inbound"] > 0, 12, 0.1)
say(f"pins: {node.status()['pins']}; another key has a link: {is_linked}")
sys.exit(1 if is_linked else 0)
