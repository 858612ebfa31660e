"""W194: It was left for `>>log 2>&1`: wallet.py and curl.sh end with 1 or 120, not 3, though the payment was accepted.

Both of their outputs go to one log on a full disk. With --control only standard output does. Run it from the repository's root.
"""

from harness import *

node, wrong = Node("node").start(), 0
for number, command in enumerate([[sys.executable, "examples/wallet.py"], ["examples/curl.sh"]], 1):
    environment, log = {**os.environ, "TIDEWIRE_API": node.api, "PYTHONUNBUFFERED": "1"}, open("/dev/full", "w")
    status = subprocess.run([*command, f"payment {number}"], env=environment, stdout=log, stderr=subprocess.DEVNULL if CONTROL else log).returncode
    need(node.status()["transactions"] == number, "the payment was not accepted")
    say(f"the payment was accepted, and {command[-1]} ended with {status}")
    wrong += status not in (0, 3)
sys.exit(bool(wrong))
