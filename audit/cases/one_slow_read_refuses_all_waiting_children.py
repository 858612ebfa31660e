"""T257: Fifty children wait for parents that come 4 s later. Meanwhile one read, for another client's GET, takes 1 s.
All the children are told `busy`, and all are admitted nonetheless. In the control that read takes 0.5 s.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, ROOT, Node, compile_library, make, need, say

SLOW_READS = ROOT / "slow"
node = Node("node")
node.environment.update(LD_PRELOAD=compile_library("one_slow_read"), SLOW_READ=str(SLOW_READS), READ_MS="500" if CONTROL else "1000")
node.start()
old: str = node.pay(make())
node.stop()
node.start()
time.sleep(2)
parents: list[bytes] = [make() for _ in range(50)]
children: list[bytes] = [make([it]) for it in parents]
sent = [ThreadPoolExecutor().submit(node.json, "/v1/transactions", it) for it in children]
time.sleep(1)
SLOW_READS.touch()
say("the GET:", node.get(old))
need(not SLOW_READS.exists(), "nothing was read")
time.sleep(2)
node.accept(parents)
answers = collections.Counter((it.result()["code"], it.result().get("detail")) for it in sent)
say(dict(answers), "held:", sum(node.get(it) == 200 for it in children))
sys.exit(int(any(code != "accepted" for code, _ in answers)))
