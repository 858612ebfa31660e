"""W14: A portable cursor from a node that began as a copy of another skips admissions at the original.

The second node is started on a snapshot of the first one's folder. A follower reads pages there, and takes `next` to
the first node, as docs/api.md says that it may. What the first node accepted after the snapshot is never given. In
the control the second node is given the same transactions by a client, and not by a copy.
"""

import shutil
import sys

from harness import Node, id_of, make, need

Node.timeout_s = 30


def read_pages(node, after, seen):
    while True:
        page = node.json("/v1/admissions/page" + (f"?after={after}" if after else ""))
        need("next" in page, page)
        after = page["next"]
        seen.update(line["id"] for line in page["admissions"])
        if not page["more"]:
            return after


def trial(name, is_copy):
    first, second = Node(name + "-first"), Node(name + "-second")
    early, late = [make(payload=400) for _ in range(100)], [make(payload=400) for _ in range(100)]
    first.start().accept(early)
    if is_copy:
        shutil.copytree(first.pool, second.pool)
    first.accept(late)
    first.stop()
    first.start()
    second.start().accept(early)

    seen = set()
    cursor = read_pages(second, None, seen)
    need("~" in cursor and len(seen) == len(early), "no portable cursor")
    read_pages(first, cursor, seen)
    skipped = [it for it in early + late if id_of(it) not in seen]
    print(f"{name}: the follower was never given {len(skipped)} of the {len(early + late)} that the first node holds")
    return not skipped


need(trial("control", False), "the control failed")
sys.exit(0 if trial("copy", True) else 1)
