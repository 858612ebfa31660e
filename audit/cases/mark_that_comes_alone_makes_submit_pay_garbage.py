"""W314: `submit` pays garbage, with status 0, if a UTF-16 byte order mark reaches its pipe ahead of the text. In the control both come at once."""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, spawn

node = Node("node").start()
text = "\ufeffAda pays Ben 10\r\nBen pays Cy 4\r\n".encode("utf-16-le")
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
submit, split = spawn(BINARY, "submit", "--api", node.api, "--format", "lines", **pipes), 0 if CONTROL else 2
submit.stdin.write(text[:split])
time.sleep(1)
ids = submit.communicate(text[split:], 40)[0].decode().split()
paid = [node.ask(f"/v1/transactions/{it}")[1][10:] for it in ids]
print(f"the status is {submit.returncode}, and it has paid {paid}")
sys.exit(int(paid != [b"Ada pays Ben 10", b"Ben pays Cy 4"]))
