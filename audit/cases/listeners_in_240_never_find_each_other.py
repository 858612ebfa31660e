"""N494: Five listeners have addresses in 240.0.0.0/4, which some clusters give their pods. The last must find all the others through the first."""

import sys

from harness import Node, isolate, run, say, until

isolate()
for number in range(1, 6):
    run(f"ip address add 240.0.0.{number}/32 dev lo")
    flags = [f"--listen=240.0.0.{number}:7400", f"--dial-from=240.0.0.{number}", "--seed=240.0.0.1:7400"]
    last = Node("listener", *flags).start()
has_found = until(lambda: last.status()["peers"]["outbound"] == 4)
say("its peers:", last.status()["peers"])
sys.exit(int(not has_found))
