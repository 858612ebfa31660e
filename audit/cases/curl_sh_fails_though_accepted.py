"""W132: curl.sh ends with jq's status (4 or 5) and prints no ID, though its payment was accepted, if a gateway's 502 came first and has no newline at its end.

With --control that body ends with a newline. Run it from the repository's root.
"""

from harness import *

node, refusals = Node("node").start(), [(502, b"Bad Gateway\n" if CONTROL else b"Bad Gateway")]
need(until(node.is_ready))
gateway = Gateway(node, lambda line: line.startswith("POST") and refusals and refusals.pop())
done = subprocess.run(["examples/curl.sh", "Ada pays Ben 10"], env={**os.environ, "TIDEWIRE_API": gateway.api}, capture_output=True, text=True)
held = node.json("/v1/digest")["count"]
say(f"the node holds {held}. Exit status {done.returncode}, output {done.stdout!r}, errors {done.stderr!r}")
need(held == 1)
sys.exit(done.returncode not in (0, 3))
