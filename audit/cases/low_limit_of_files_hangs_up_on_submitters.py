"""H61: under a hard limit of 256 files, a listener with no link and an empty pool hangs up on 40 clients that are submitting.

Each makes 15 submissions in turn, and each must get an answer. In the control the limit is 512.
"""

from harness import *

LIMIT = 512 if CONTROL else 256
node = Node("node", listens=True).start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT)))
codes = []
clients = [threading.Thread(target=lambda: codes.extend([node.submit(make()) for _ in range(15)])) for _ in range(40)]
[it.start() for it in clients]
[it.join() for it in clients]
say({code: codes.count(code) for code in set(codes)})
sys.exit(1 if None in codes else 0)
