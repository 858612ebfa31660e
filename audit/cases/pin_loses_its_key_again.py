"""H73: a pin's key is still dropped, or put back, without a word.

The settings pin KEY@ADDRESS. By default the peer has since got a new key, the operator has pinned that with `peers add`, and later reloads with nothing changed.
Then the old key answers at that address, and must get no link. With --bare the operator runs `peers add ADDRESS`, and then any key answers there.
The control leaves out the reload, or with --bare the command.
"""

from harness import *

is_bare = "--bare" in sys.argv
peer = Node("peer", "--no-discovery", listens=True).start("--key-file", ROOT / "old")
node = Node("node", "--no-discovery", "--peer", f"{peer.status()['key']}@{peer.address}").start()
need(until(node.is_ready))
if is_bare:
    CONTROL or run(f"{BINARY} peers add {peer.address} --api {node.api}")
else:
    peer.stop(), peer.start("--key-file", ROOT / "new")
    run(f"{BINARY} peers add {peer.status()['key']}@{peer.address} --api {node.api}")
    need(until(lambda: node.status()["pins"][0]["linked"]))
    if not CONTROL:
        node.process.send_signal(signal.SIGHUP)
        need(until(lambda: "reloaded" in node.log.read_text()))
    time.sleep(2)
    say(f"the pinned peer still has its link: {node.status()['pins'][0]['linked']}")
peer.stop()
impostor = Node("impostor", "--no-discovery", "--listen", peer.address, *([] if is_bare else ["--key-file", ROOT / "old"])).start()
is_linked = until(lambda: impostor.status()["peers"]["inbound"] > 0, 15, 0.1)
say(f"pins: {node.status()['pins']}; another key has a link: {is_linked}")
sys.exit(is_linked)
