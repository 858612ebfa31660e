"""T4: Nodes that are offered more than their processors carry accept what then takes over 15 s at p99.

Eight nodes get only the processor time that 7,000 transactions a second took, and are offered 24,000 for 35 s.
That is tried up to five times, since not every run is late. The verdict depends on the machine's speed.
"""

import json
import multiprocessing
import os
import signal
import sys
import threading
import time

from harness import Node, framed, make, need, now, say, until

ROUNDS, LIMIT_S, SAMPLE = 5, 15, 32
QUIET, CARRIED, SURGE = 500, 7000, 24_000


def starve(nodes, share, is_over):
    """Lets each use that share of a core, as a container's quota does."""
    # Linux's clock of a process's processor time, which is finer than the ticks in /proc.
    used_by = lambda pid: time.clock_gettime(~pid << 3 | 2)
    pids = [node.process.pid for node in nodes]
    used, credit, then = {pid: used_by(pid) for pid in pids}, dict.fromkeys(pids, 0), time.monotonic()
    while not is_over.wait(0.001):
        earlier, then = then, time.monotonic()
        for pid in pids:
            was_stopped, before, used[pid] = credit[pid] < 0, used[pid], used_by(pid)
            credit[pid] = min(credit[pid] + share * (then - earlier) - (used[pid] - before), share / 10)
            if was_stopped != (credit[pid] < 0):
                os.kill(pid, signal.SIGCONT if was_stopped else signal.SIGSTOP)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def offer(nodes, rate, seconds):
    """Whatever the answers. Gives the requests, and what they will fill: each one's results and when they came."""
    began, requests, answers = time.time(), [], []

    def submit(node):
        answer = node.json("/v1/batches", framed(make() for _ in range(rate // 10 // len(nodes))))
        answers.append((now(), [it["id"] for it in answer.get("results", []) if it["code"] == "accepted"]))

    for tick in range(10 * seconds * len(nodes)):
        time.sleep(max(0, began + tick / 10 / len(nodes) - time.time()))
        requests.append(threading.Thread(target=submit, args=[nodes[tick % len(nodes)]], daemon=True))
        requests[-1].start()
    need(time.time() - began < 1.2 * seconds, "the load could not be kept up")
    return requests, answers


def admissions(node):
    status, text = node.ask(f"/v1/admissions?follow=false&partial=true&sample={SAMPLE}")
    need(status == 200, "a node could not be listed")
    return {line["id"]: line["admitted_at_ms"] for line in map(json.loads, text.splitlines())}


def seconds_at_p99():
    nodes = [Node("node", "--no-discovery", listens=index < 5) for index in range(8)]
    for node in nodes:
        node.start(*(other for other in nodes[:5] if other is not node))
    need(until(lambda: all(node.is_ready() for node in nodes)), "the nodes did not become ready")
    offer(nodes, QUIET, 2)
    began, before = time.time(), sum(node.cpu_seconds() for node in nodes)
    offer(nodes, CARRIED, 6)
    share = (sum(node.cpu_seconds() for node in nodes) - before) / (time.time() - began) / len(nodes)

    is_over = multiprocessing.Event()
    quota = multiprocessing.Process(target=starve, args=(nodes, share, is_over), daemon=True)
    quota.start()
    requests, answers = offer(nodes, SURGE, 35)
    offer(nodes, QUIET, 30)
    is_over.set()
    for task in [quota, *requests]:
        task.join()

    logs, end = [admissions(node) for node in nodes], now()
    accepted = [(at, id) for at, ids in answers for id in ids]
    need(0 < len(accepted) < 0.9 * SURGE * 35, f"the nodes accepted {len(accepted)}, which is no overload")
    sample = [(at, id) for at, id in accepted if int(id[-8:], 16) % SAMPLE == 0]
    delays = sorted((max(log.get(id, end) for log in logs) - at) / 1000 for at, id in sample)
    p99 = delays[len(delays) * 99 // 100]
    say(f"{share:.3f} of a core each: {len(accepted)} accepted, p99 {p99:.1f} s, slowest {delays[-1]:.1f} s")
    for node in nodes:
        node.kill()
    return p99


sys.exit(any(seconds_at_p99() > LIMIT_S for _ in range(ROUNDS)))
