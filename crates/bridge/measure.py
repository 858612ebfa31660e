#!/usr/bin/env python3
"""Counts the payments that two bridges make two transactions of.

    crates/bridge/measure.py target/debug N STAMP CASE RATE SECONDS

N keeps runs apart. STAMP is arrival, rounded, hashed or signed. Three payments in ten have a parent, from the last second.
CASE: `race` gives both bridges each payment at once. `apart` has no link between the Tidewire nodes, and gives the second
bridge each payment a second later. `late` is that, with payments 1 to 10 minutes old. `wallet` submits to Tidewire,
stamping by the clock.
"""
import base64, collections, hashlib, json, os, random, socket, struct, subprocess, sys, tempfile, threading, time
import urllib.request

programs, n, stamp, case, rate, seconds = sys.argv[1:]
ip, rate, seconds, processes = f"127.77.0.{n}", int(rate), int(seconds), []
http = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
linked = case in ("race", "wallet")

def start(command):
    processes.append(subprocess.Popen(f"{programs}/{command}".split(), env={"STAMP": stamp}, stderr=subprocess.DEVNULL))

def drain(link):
    while link.recv(1 << 20):
        pass

with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    try:
        for i in 0, 1:
            links = f"--listen {ip}:1750{i} --seed {ip}:1750{1 - i}" if linked else ""
            start(f"tidewire node --data-dir {folder}/{i} --api {ip}:1751{i} {links}")
            start(f"bridge stand-in --listen {ip}:1752{i}" + f" --peer {ip}:1752{1 - i}" * linked)
        time.sleep(4)
        for i in 0, 1:
            start(f"bridge run --api {ip}:1751{i} --legacy {ip}:1752{i}")
        links = [socket.create_connection((ip, 17520 + i)) for i in (0, 1)]
        for link in links:
            threading.Thread(target=drain, args=[link], daemon=True).start()
        time.sleep(1)
        began, recent, delayed = time.time(), collections.deque(maxlen=rate), collections.deque()
        for tick in range(seconds * 20 + 20):
            time.sleep(max(0, began + tick / 20 - time.time()))
            framed, now = [], int(time.time() * 1000)
            for _ in range(rate // 20 * (tick < seconds * 20)):
                parents = [random.choice(recent)] if recent and case != "wallet" and random.random() < 0.3 else []
                age = random.randrange(60_000, 600_000) if case == "late" else random.randrange(50)
                payment = struct.pack(">QB", now - age, len(parents)) + b"".join(parents) + os.urandom(370)
                recent.append(hashlib.sha256(payment).digest())
                payment = struct.pack(">BQB", 1, now + 1, 0) * (case == "wallet") + payment
                framed.append(struct.pack(">I", len(payment)) + payment)
            delayed.append(b"".join(framed))
            if case == "wallet":
                framed and http(f"http://{ip}:17510/v1/batches", delayed[-1]).read()
            else:
                links[0].sendall(delayed[-1])
            if len(delayed) > 20:
                batch = delayed.popleft()
                linked or links[1].sendall(batch)
        time.sleep(2)
        stat = open(f"/proc/{processes[4].pid}/stat").read().split()
        envelopes, delays = collections.defaultdict(set), []
        for i in 0, 1:
            for line in map(json.loads, http(f"http://{ip}:1751{i}/v1/admissions?follow=false&bodies=true")):
                body = base64.b64decode(line["body"])
                payment = body[10 + 40 * body[9] :]
                envelopes[hashlib.sha256(payment).digest()].add(line["id"])
                delays.append(line["admitted_at_ms"] - int.from_bytes(payment[:8], "big"))
        twice = sum(len(ids) > 1 for ids in envelopes.values())
        print(f"{stamp} {case}: {len(envelopes)} of {rate * seconds} crossed, {twice} twice ({twice / len(envelopes):.2%}),",
              f"at most {max(map(len, envelopes.values()))} times; p99 {sorted(delays)[len(delays) * 99 // 100]} ms;",
              f"one bridge took {(int(stat[13]) + int(stat[14])) / 100} s of CPU and {int(stat[23]) * 4 // 1024} MiB")
    finally:
        for process in processes:
            process.kill()
