"""N22: When the lost parent has over 262,144 descendants, no child is confirmed and no follower gets anything newer.

Then the parent is submitted again, and the follower has to get them all. With --control there are 1,000.
"""

import sys

from harness import CONTROL, Node, id_of, make, need, until

node = Node("damaged", "--no-discovery").start()
parent = make()
chain = [parent]
for _ in range(1 if CONTROL else 270):
    for _ in range(1000):
        chain.append(make([chain[-1]], payload=8))
    node.accept(chain[-1001:])
other = node.pay(make())
node.stop()
node.damage(parent)
node.start()
need(until(lambda: node.get(parent) != 200 and node.status()["damage_found"]), "the damage was not found")

places, cursors = {}, []


def is_given(transaction):
    page = node.json("/v1/admissions/page?limit=1000" + (f"&after={cursors[-1]}" if cursors else ""))
    cursors.append(page["next"])
    for line in page["admissions"]:
        places.setdefault(line["id"], len(places))
    return id_of(transaction) in places


is_streamed = until(lambda: is_given(other), 40, 0.1)
codes = [node.submit(make([it])) for it in (other, chain[-1])]
print(f"A follower gets another payment: {is_streamed}. Its child, and a descendant: {codes}")
until(lambda: node.submit(parent) == "accepted")
is_whole = until(lambda: is_given(chain[-1]), 60, 0.001)
order = [places.get(id_of(it), -1) for it in chain]
is_whole = is_whole and order[0] >= 0 and order == sorted(order)
print(f"Once the parent is back, it gets them all in order: {is_whole}")
sys.exit(0 if is_streamed and codes == ["accepted", "busy"] and is_whole else 1)
