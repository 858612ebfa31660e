"""Four payers, two nodes that serve them, and the payee's node. What the payers are told is held against what that ends up with."""

import base64
import collections
import json
import os
import random
import signal
import time
from dataclasses import dataclass

from harness import ROOT, Node, Proxy, need, say, until
from payers import Call, Command, Package, Payer

# These only end a wait that would otherwise hang.
SETTLING_S, CALLS_S = 60, 100
TRIES_MAX = 3
UNSENT = ("Rejected", "Unavailable")


@dataclass
class Plan:
    """Each step names a method of `World`."""

    steps: list[str]
    until: str = "relayed"
    limit: int | None = None
    patience_s: int = 4
    max_clock_error_s: int = 120
    # Whether a node serves throughout, so that no call may fail.
    all_succeed: bool = False


class World:
    def __init__(self, plan: Plan, seed: int) -> None:
        self.plan, self.random, self.is_cut = plan, random.Random(seed), False
        self.breaches: collections.Counter[str] = collections.Counter()
        settings = ["--no-discovery", "--max-clock-error", f"{plan.max_clock_error_s}s"]
        self.payee = Node("payee", *settings, listens=True)
        self.line = Proxy(lambda: None if self.is_cut else self.payee.address)
        settings += ["--customers-file", str(ROOT / "customers")]
        self.nodes = [Node("first", self.line, *settings), Node("spare", self.payee, *settings)]
        terms = ",".join(it.api for it in self.nodes), plan.until, plan.patience_s
        self.payers: list[Payer] = [Package(it, *terms) for it in ("python", "typescript")]
        self.payers += [Command(it, *terms) for it in ("submit", "submit-whole")]
        self.write_customers("")

    def run(self) -> list[str]:
        """Returns the promises that were broken."""
        for node in (everyone := [self.payee, *self.nodes]):
            node.program = os.environ.get("TIDEWIRE_NODE", node.program)
            node.start()
        need(until(lambda: all(it.is_ready() for it in everyone)))
        for step in ["calm", *self.plan.steps, "calm"]:
            say(step)
            getattr(self, step)()
        if self.all_end() and self.follow_the_advice():
            self.judge()
        return [f"{promise} ({count} times)" for promise, count in self.breaches.items()]

    # The load.

    def pay_for(self, seconds: float) -> None:
        """About 20 payments a second from each payer, of which most extend its chain."""
        end = time.time() + seconds
        while time.time() < end:
            for payer in self.payers:
                is_link = payer.has_chains and self.random.random() < 0.9
                payer.send([self.next_link(payer) if is_link else Call(f"{payer.name}-{len(payer.calls)}")])
            time.sleep(0.05)

    def next_link(self, payer: Payer) -> Call:
        """It names no parent that it has been told to give up."""
        payer.read()
        links = (it for it in reversed(payer.calls) if "link" in it.payload and it.id and not it.repeats)
        tip = ancestor = next(links, None)
        while ancestor and ancestor.outcome != "ok":
            tip = ancestor.parent if ancestor.outcome in (*UNSENT, "Outdated") else tip
            ancestor = ancestor.parent
        return Call(f"{payer.name}-link-{len(payer.calls)}", tip)

    def calm(self) -> None:
        self.pay_for(2)

    def burst(self) -> None:
        """Of equal payloads. At a limit they take twice the patience, even at both nodes."""
        for payer in self.payers:
            payload = f"{payer.name}-burst-{len(payer.calls)}"
            payer.send([Call(payload) for _ in range(4 * self.plan.patience_s * (self.plan.limit or 20))])

    def long_chain(self) -> None:
        """As many again, all at once, and each the child of the one before."""
        for payer in (it for it in self.payers if it.has_chains):
            links = [self.next_link(payer)]
            for number in range(4 * self.plan.patience_s * (self.plan.limit or 20)):
                links.append(Call(f"{links[0].payload}-{number}", links[-1]))
            payer.send(links)

    # The faults.

    def outage(self) -> None:
        for node in self.nodes:
            node.kill()
        self.pay_for(self.plan.patience_s + 4)
        for node in self.nodes:
            node.start()

    def restart(self) -> None:
        self.nodes[0].kill()
        self.pay_for(1)
        self.nodes[0].start()

    def silent_spare(self) -> None:
        """During a burst."""
        self.nodes[-1].process.send_signal(signal.SIGSTOP)
        self.burst()
        time.sleep(2 * self.plan.patience_s)
        self.nodes[-1].process.send_signal(signal.SIGCONT)

    def cut(self) -> None:
        self.is_cut = True
        self.line.close()
        self.pay_for(2)
        self.is_cut = False

    def death(self) -> None:
        """For good, with what only that node holds."""
        self.is_cut = True
        self.line.close()
        self.pay_for(2)
        self.nodes.pop(0).kill()

    def refused_tokens(self) -> None:
        for slip in ["-with-a-slip", ""] * 4:
            self.write_customers(slip)
            for node in self.nodes:
                node.process.send_signal(signal.SIGHUP)
            self.pay_for(0.4)
        # As a gateway does that has not looked at the parent's result yet.
        for payer in self.payers:
            parents = [it for it in payer.calls if it.outcome == "Rejected" and it.id and payer.has_chains]
            payer.send([Call(f"{payer.name}-orphan-{len(payer.calls)}", it) for it in parents[-1:]])

    def write_customers(self, slip: str) -> None:
        limit = f"transactions-per-second = {self.plan.limit}\n" if self.plan.limit else ""
        (ROOT / "draft").write_text("".join(f'[{it.name}]\ntoken = "{it.token}{slip}"\n{limit}' for it in self.payers))
        (ROOT / "draft").replace(ROOT / "customers")

    # The verdict.

    def check(self, payer: Payer, promise: str, is_kept: object, example: object = "") -> None:
        if not is_kept:
            self.breaches[f"{payer.name}: {promise}"] += 1
            if self.breaches[f"{payer.name}: {promise}"] == 1:
                say(f"BROKEN by {payer.name}: {promise}", example)

    def all_end(self) -> bool:
        have_ended = until(lambda: all(it.is_done() for it in self.payers), CALLS_S, 0.2)
        for payer in self.payers:
            self.check(payer, "each call ends", payer.is_done())
        return have_ended

    def follow_the_advice(self) -> bool:
        """Each payer makes a last payment, and does as its errors say. Only with short-lived stamps may its chain be lost."""
        calls = {it: self.next_link(it) if it.has_chains else Call(f"{it.name}-last") for it in self.payers}
        for _ in range(TRIES_MAX):
            for payer, call in calls.items():
                payer.send([call])
            if not self.all_end():
                return False
            failed, calls = {payer: call for payer, call in calls.items() if call.outcome != "ok"}, {}
            for payer, call in failed.items():
                say(f"{payer.name}: the last payment is {call.outcome}")
                if call.outcome == "Outdated" and self.plan.max_clock_error_s < 120 or not payer.has_chains:
                    calls[payer] = Call(f"{call.payload}-anew")
                else:
                    calls[payer] = Call(call.payload, call.parent, repeats=call if call.id else None)
        for payer in calls:
            self.check(payer, "doing what the errors say gets a payment through", False)
        return True

    def judge(self) -> None:
        pool: dict[str, str] = {}

        def has_settled() -> bool:
            """All that the living nodes hold has reached the payee's."""
            status, lines = self.payee.ask("/v1/admissions?follow=false&partial=true&bodies=true")
            for line in map(json.loads, lines.splitlines() if status == 200 else []):
                raw = base64.b64decode(line["body"])
                pool[line["id"]] = raw[10 + 40 * raw[9] :].decode()
            return all(it.status().get("transactions") == len(pool) for it in self.nodes)

        for node in self.nodes:
            node.stop()
            node.flags = node.flags[:-2]
            node.start()
        need(until(has_settled, SETTLING_S, 0.3), "the nodes do not come to hold the same")
        held = collections.Counter(pool.values())
        for payer in self.payers:
            self.judge_payer(payer, pool, held)

    def judge_payer(self, payer: Payer, pool: dict[str, str], held: collections.Counter[str]) -> None:
        payer.read()
        say(payer.name, dict(collections.Counter(it.outcome for it in payer.calls)))
        # A mere OK can die with its node. The last payment of the chain shows that the client has sent the rest again.
        may_be_lost = self.plan.until == "accepted" and "death" in self.plan.steps
        resent = {it.repeats for it in payer.calls}
        for call in payer.calls:
            example = call.payload, call.id, call.outcome
            self.check(
                payer, "none fails while a node serves", call.outcome == "ok" or not self.plan.all_succeed, example
            )
            if call.outcome == "ok" and (call.id in pool or call is payer.calls[-1] or not may_be_lost):
                self.check(
                    payer, "what is confirmed arrives, with its payload", pool.get(call.id) == call.payload, example
                )
            if call.outcome in UNSENT and not call.repeats and call not in resent:
                self.check(payer, "what is rejected or unsent never spreads", call.id not in pool, example)
        firsts = [it for it in payer.calls if not it.repeats]
        ids = [it.id for it in firsts if it.id]
        self.check(payer, "each call is a payment of its own", len(set(ids)) == len(ids))
        alive = collections.Counter(it.payload for it in firsts if it.outcome not in UNSENT or it in resent)
        for payload in {it.payload for it in firsts}:
            self.check(payer, "no more is paid than was said", held[payload] <= alive[payload], payload)
