"""W176: curl.sh prints a second line behind the ID, with status 0, if the read-back meets a gateway's 502. With --control it meets none.

Run it from the repository's root.
"""

from harness import *

node = Node("node").start()
gateway = Gateway(node, lambda line: not CONTROL and "/v1/transactions/" in line and (502, b"Bad Gateway"))
done = subprocess.run(["examples/curl.sh", "Ada pays Ben 10"], env={**os.environ, "TIDEWIRE_API": gateway.api}, capture_output=True, text=True)
say(f"status {done.returncode}, output {done.stdout!r}")
sys.exit(len(done.stdout.split()) != 1)
