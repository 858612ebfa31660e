"""W194: wallet.py cannot print its ID, and ends with 1, "it will not spread", though the payment was accepted.

Its output is on a full disk, and unbuffered, as is usual in containers. With --control it can be written. Run it from the repository's root, or set $WALLET.
"""

from harness import *

node = Node("node").start()
command = [sys.executable, os.environ.get("WALLET", "examples/wallet.py"), "Ada pays Ben 10"]
environment = {**os.environ, "TIDEWIRE_API": node.api, "PYTHONUNBUFFERED": "1"}
status = subprocess.run(command, env=environment, stdout=open("/dev/null" if CONTROL else "/dev/full", "w"), stderr=subprocess.DEVNULL).returncode
need(node.status()["transactions"] == 1, "the payment was not accepted")
say(f"the payment was accepted, and wallet.py ended with {status}")
sys.exit(status == 1)
