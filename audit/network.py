"""A network under load, and the faults that a trial can strike it with."""

import contextlib
import random
import shutil
import signal

import clients
from history import DELIVERY_S, HEAL_S, Fault, History
from node import PEER_PORT, PROXY_PORT, Node, command
from record import Trial, check, log, now, sleep, spawn, until
from transactions import id_of, make
from wires import Wires


class Member(Node):
    def __init__(self):
        super().__init__()
        self.confirmed = {}  # When each OK came that its present folder owes. Replaced whole, so a late OK misses it.
        self.folders = 0  # How often its pool has been replaced.
        self.takes_clients = True  # The wallets heed this.
        self.has_other_clients = False  # These do not, so its pool may grow between any two answers.
        self.clock_lead_s = 0  # The furthest that its clock, and so its times of admission, have been ahead.
        self.spoiled = set()  # The transactions whose records have been damaged.
        self.is_damaged, self.woke_at, self.unreadable_until = False, 0, 0


class Network:
    def __init__(self, count, rate, ttl_s=7200, clock_error_s=120, size=400, diallers=1, seeds=None, flags=None, address=None):
        """The last `diallers` do not listen. The first `seeds` are the seeds: by default, all that listen.

        `address` gives each listener a public address to advertise, which only the wires know the way to.
        """
        self.nodes = [Member() for _ in range(count)]
        hosts = {node: address(node) if address else node.ip for node in self.nodes}
        self.history, self.wires = History(ttl_s, clock_error_s), Wires(hosts)
        self.rate, self.size, self.is_loaded = rate, size, True
        listeners = self.nodes[:-diallers]
        for node in self.nodes:
            node.flags = [f"--ttl={ttl_s}s", f"--max-clock-error={clock_error_s}s", f"--proxy={node.ip}:{PROXY_PORT}"]
            node.flags += [f"--seed={hosts[seed]}:{PEER_PORT}" for seed in listeners[:seeds]]
            node.flags += [f"--listen={node.ip}:{PEER_PORT}"] if node in listeners else []
            node.flags += [f"--advertise={hosts[node]}:{PEER_PORT}"] if address and node in listeners else []
            node.flags += flags(node) if flags else []
            spawn(clients.follower, self.history, node.start())
        check("a linked node becomes ready", until(lambda: all(node.is_ready() for node in self.nodes), 20))
        kinds = [clients.wallet] * 3 + [clients.reader]
        self.clients = [spawn(kind, self, node) for node in self.nodes for kind in kinds]

    @contextlib.contextmanager
    def fault(self, name, *victims, unsettled=None, settles_s=DELIVERY_S):
        """Its victims have to catch up, unless `unsettled` says who has. A restart needs no such excuse."""
        log("fault", name, [node.number for node in victims])
        fault = Fault(set(victims), set(victims if unsettled is None else unsettled), settles_s, now())
        self.history.faults.append(fault)
        yield
        fault.ended = now()
        log("fault over", name, [node.number for node in victims])

    def pause(self, node, seconds):
        if Trial.plant == "needless-doubt":
            self.wires.isolate(node)
            sleep(5)
            self.wires.isolate(node, False)
        with self.fault("pause", node):
            node.process.send_signal(signal.SIGSTOP)
            sleep(seconds)
            node.woke_at = now()
            node.process.send_signal(signal.SIGCONT)

    def partition(self, side, seconds):
        with self.fault("partition", *side, unsettled=self.nodes, settles_s=HEAL_S):
            self.wires.cut_off(side)
            sleep(seconds)
            if len(side) == 1:
                check("a node with no peer is not ready", side[0].status_of("/readyz") == 503, side)
                answer = side[0].submit(self.history.send(make()))
                check("a node that is cut off accepts", answer["code"] == "accepted", answer)
        if Trial.plant == "slow-heal":
            sleep(HEAL_S + 1)
        self.wires.cut_off([])

    def stock(self, node, count):
        """Has a node accept this many more, at about 10,000 a second, and gives their IDs."""
        ids = []
        while len(ids) < count:
            bodies = [self.history.send(make()) for _ in range(500)]
            for answer in node.submit_batch(bodies):
                if answer["code"] == "accepted":
                    self.history.accepted[answer["id"]], node.confirmed[answer["id"]] = (now(), {node}), now()
                    ids.append(answer["id"])
            sleep(0.05)
        return ids

    def copy_folder(self, node):
        """Keeps a copy for a restart with an `old folder`."""
        with self.fault("copy", node, unsettled=[]):
            node.stop()
            sleep(0.2)
            node.old_copy = shutil.copytree(node.folder, node.folder.with_suffix(".old")), dict(node.confirmed)
            node.start()

    def restart(self, node, how, down_s=1, must_catch_up=True):
        """Gives what the node held on starting. It is kept from its peers till then, so that they can hide no loss."""
        with self.fault(how, node, unsettled=[]):
            node.stop() if how in ("SIGTERM", "afresh") else node.kill()
            node.takes_clients = False
            self.wires.isolate(node)
            sleep(0.3)
            owed = self.alter_folder(node, how)
            sleep(down_s)
            is_still = how != "damage" and not node.has_other_clients
            held = clients.survey(self.history, node.start(), is_still)
            for id in self.history.unexpired(owed):
                # What descends from a lost parent is not listed until that is back, but it is still served.
                is_held_back = id not in held and how == "damage" and self.history.unexpired(set(self.history.parents(id)) - held)
                is_served = is_held_back and node.request(f"/v1/transactions/{id}") == (200, self.history.sent[id])
                check(f"an OK survives a restart ({how})", id in held or is_served, (node, id))
            if how == "damage":
                check("damage is reported", until(lambda: "damage" in node.said(), 3), node)
                clients.follow_past_damage(self.history, node)
            check("a node with no peer is not ready", node.status_of("/readyz") == 503, node)
            if how == "empty folder":
                paths = ["/v1/digest", "/v1/admissions?follow=false", "/v1/transactions/" + "0" * 80]
                answers = [(node.status_of(path), node.code_of(path)) for path in paths]
                check("a wiped node denies nothing", answers == [(503, "not_ready")] * 3, (node, answers))
            self.wires.isolate(node, False)
            node.takes_clients = True
        if must_catch_up and not self.wires.is_cut():
            self.await_readiness(node)
        return held

    def alter_folder(self, node, how):
        """Does to a dead node's folder what `how` says, and gives the IDs that it must still hold."""
        if how == "power":
            node.lose_power()
        elif how == "damage":
            victims = set(random.sample([id for id, at in node.confirmed.items() if now() - at > 12], 25))
            node.spoil(*(self.history.sent[id] for id in victims))
            node.confirmed = {id: at for id, at in node.confirmed.items() if id not in victims}
            node.is_damaged, node.spoiled = True, victims
        elif how in ("empty folder", "old folder", "afresh"):
            shutil.rmtree(node.folder / "pool" if how == "afresh" else node.folder)
            node.confirmed, node.folders = {}, node.folders + 1
            if how == "old folder":
                shutil.copytree(node.old_copy[0], node.folder)
                node.confirmed = dict(node.old_copy[1])
        if how in ("empty folder", "old folder", "damage"):  # Not `afresh`: the runbook's way must lose nothing.
            self.history.destructions.append((node, now()))
        if Trial.plant == "lost-addresses":
            (node.folder / "addresses.txt").unlink(missing_ok=True)
        if node.folder.exists() and how != "afresh":
            self.verify(node, how)
        return list(node.confirmed)

    def verify(self, node, how):
        before = [path.read_bytes() for path in node.files()]
        status, output, errors = command("verify", "--data-dir", node.folder)
        if how == "damage" or not node.is_damaged:
            check("verify tells damage from a crash", status == (3 if how == "damage" else 0), (how, output, errors))
        check("verify changes nothing", before == [path.read_bytes() for path in node.files()], node)

    def await_readiness(self, node):
        history, began = self.history, now()
        old = [(id, at, origins) for id, (at, origins) in list(history.accepted.items()) if at < began - DELIVERY_S]
        if check("a linked node becomes ready", until(node.is_ready, HEAL_S), node) and not node.is_damaged:
            held = set(node.ids("&partial=true"))  # What it holds now, and not once it is sure.
            absent = (entry for entry in old if entry[0] not in held)
            due = (id for id, at, origins in absent if (history.excused_until(origins, at) or 0) <= began)
            lacking = history.unexpired(due, margin_s=1)
            lacking = lacking and history.owed().keys() & lacking  # An only copy may have gone with its folder.
            check("a ready node has caught up", not lacking, (node, f"lacks {len(lacking)} of {len(old)}"))

    def finish(self, busy_share_max=0.001):
        """Ends the load, judges the whole history, and leaves the nodes running."""
        history, self.is_loaded = self.history, False
        for client in self.clients:
            client.join()
        owed = history.owed()
        until(lambda: all(set(node.ids()).issuperset(history.unexpired(owed, 1)) for node in self.nodes), HEAL_S)
        sleep(1.5)
        for node in self.nodes:
            clients.expect_denial(history, node, id_of(make()), must_wait=True)
            held = clients.survey(history, node, is_still=True)
            for id in history.unexpired(owed, margin_s=1):
                check("every accepted transaction is on every node in the end", id in held, (node, id))
            history.judge_stream(node, held)
            history.judge_doubts(node)
        p99, slowest = history.judge_delivery(self.nodes)
        codes = history.codes
        judged = codes.total() - codes["stopping"] - codes["unreadable"] - codes["too old"] - codes["outvoted"]
        check("busy only when full", codes["busy"] <= busy_share_max * judged, codes)
        check("the load was real", codes["accepted"] > 1500, codes)
        lost = len(history.accepted) - len(owed)
        log("summary", f"{dict(codes)}; {lost} went with a folder; p99 {p99:.1f} s; {slowest:.1f} s after a fault")

    def stop(self):
        for node in self.nodes:
            node.stop()
