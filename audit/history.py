"""What clients sent and were told, what the faults were, and what follows from them."""

import collections
import dataclasses
import math

from record import check, now
from transactions import id_of, parents_of, stamp

DELIVERY_S, HEAL_S = 10, 30
# A stall of under 2 s is made good sooner than an absence.
SHORT_STALL_S, RESUMING_S = 2, 3


@dataclasses.dataclass
class Fault:
    victims: set
    unsettled: set  # Those that it makes catch up while they run.
    settles_s: float  # For how long after its end.
    began: float
    ended: float = math.inf


class History:
    def __init__(self, ttl_s, clock_error_s):
        self.ttl_s, self.clock_error_s, self.life_s = ttl_s, clock_error_s, ttl_s + clock_error_s
        self.may_be_outvoted = False  # Whether half of a sound node's peers can have wrong clocks at once.
        self.right_clocks_prevail = False  # Whether most of each sound node's outbound peers always have right clocks.
        self.sent = {}  # By ID, the bytes.
        self.accepted = {}  # By ID, when the first OK came, and the nodes that it may have come from.
        self.codes = collections.Counter()
        self.streams = collections.defaultdict(list)  # By node: (when heard, from which folder, ID, admitted_at_ms).
        self.faults = []
        self.destructions = []  # (node, when) for each folder that was emptied, replaced or damaged.

    def send(self, body):
        self.sent[id_of(body)] = body
        return body

    def expiry(self, id):
        return stamp(id) / 1000 + self.life_s

    def parents(self, id):
        return parents_of(self.sent[id])

    def excused_until(self, nodes, accepted_at):
        """30 s after the last of a chain of faults that struck these nodes, or None if none was near."""
        deadline = None
        for fault in self.faults:
            is_near = fault.began < max(accepted_at + DELIVERY_S, deadline or 0) and accepted_at < fault.ended + HEAL_S
            if is_near and not fault.victims.isdisjoint(nodes):
                deadline = max(deadline or 0, fault.ended + HEAL_S)
        return deadline

    def calm_from(self):
        return max((fault.ended + HEAL_S for fault in self.faults), default=0)

    def judge_doubts(self, node):
        """A node that has been ready since its start may say `not_ready` only when docs/promises.md makes it catch up."""
        causes = [(fault.began, fault.ended + fault.settles_s) for fault in self.faults if node in fault.unsettled]
        causes += [(began, ended + (RESUMING_S if ended - began < SHORT_STALL_S else DELIVERY_S)) for began, ended in node.stalls()]
        needless = [doubt for doubt in node.doubts if not any(began < doubt[1] and doubt[0] < end for began, end in causes)]
        check("a node says not_ready only for a cause", not needless, (node, len(needless), needless[:1]))

    def first_heard(self):
        """By node and ID."""
        return {node: {id: at for at, _, id, _ in stream[::-1]} for node, stream in list(self.streams.items())}

    def owed(self):
        """The accepted, but for any whose only folder was destroyed within moments of the OK."""
        heard = self.first_heard()

        def is_lost(id, accepted_at, origins):
            was_struck = any({node} == origins and 0 < at - accepted_at < DELIVERY_S for node, at in self.destructions)
            return was_struck and not any(id in ids for node, ids in heard.items() if node not in origins)

        return {id: first_ok for id, first_ok in list(self.accepted.items()) if not is_lost(id, *first_ok)}

    def judge_stream(self, node, held):
        """A follower that always resumed at its cursor must have heard each folder's whole log, in a proper order."""
        by_folder = collections.defaultdict(set)
        for heard_at, folder, id, admitted_at_ms in self.streams[node][:]:
            if check("nothing is admitted that no client sent", id in self.sent, (node, id)):
                admitted_at = admitted_at_ms / 1000 - node.clock_lead_s
                check("nothing is admitted after its expiry", admitted_at < self.expiry(id) + 1, (node, id))
                awaited = (parent for parent in self.parents(id) if self.expiry(parent) > heard_at + 0.1)
                check("a follower sees parents first", by_folder[folder].issuperset(awaited), (node, id))
            by_folder[folder].add(id)
        for id in held:
            check("cursors never skip", id in by_folder[node.folders], (node, id))

    def judge_delivery(self, nodes):
        """Gives the p99 of the time to the last node while all was calm, and the longest time after a fault."""
        heard, calm, slowest = self.first_heard(), [], 0
        for id, (accepted_at, origins) in self.owed().items():
            times = []
            for node in nodes:
                heard_at = heard[node].get(id, math.inf)
                excuse = self.excused_until({node, *origins}, accepted_at)
                deadline = max(excuse or 0, accepted_at + DELIVERY_S)
                if heard_at == math.inf and self.expiry(id) <= deadline:
                    continue
                if excuse is None:
                    times.append(heard_at - accepted_at)
                else:
                    check("delivered within 30 s of a fault", heard_at <= deadline, (node, id, heard_at - deadline))
                    slowest = max(slowest, heard_at - max(accepted_at, excuse - HEAL_S))
            calm += [max(times)] if times else []
        p99 = sorted(calm)[len(calm) * 99 // 100]
        check("delivered within 10 s at p99", p99 <= DELIVERY_S, p99)
        return p99, slowest

    def unexpired(self, ids, margin_s=0):
        time = now() + margin_s
        return [id for id in ids if self.expiry(id) > time]
