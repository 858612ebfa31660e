#!/usr/bin/env python3
"""Holds everything in deploy/ to real nodes, a real Prometheus and systemd's own checks.

    deploy/tests/check.py target/release/tidewire

It needs Debian's prometheus, systemd, faketime and strace. It starts three sound listeners and one node for each
ailment, and expects each alert for the node that has its ailment, and none for a sound one.
"""

import contextlib
import json
import math
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

DEPLOY = Path(__file__).resolve().parent.parent
TOKEN = "a-token-for-this-check-alone"
# Only ends a check that would otherwise hang.
DEADLINE_SECONDS = 120
SOUND = ["first", "second", "third"]
EXPECTED_ALERTS = {
    "dead": {"TidewireDown"},
    "lonely": {"TidewireNotReady", "TidewireFewPeers", "TidewireCutOff", "TidewireGap"},
    "full": {"TidewireBusy", "TidewirePoolNearlyFull", "TidewireRefusingSubmissions"},
    "early": {"TidewireWrongClock"},
    "damaged": {"TidewireDamage"},
    "hidden": {"TidewireUnreachable", "TidewirePinnedPeerMissing"},
}


def run(*command, **options):
    result = subprocess.run(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}"
    return result.stdout


def http(address, path, body=None):
    request = urllib.request.Request(f"http://{address}{path}", body, {"Authorization": f"Bearer {TOKEN}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return response.read()


def eventually(complaint):
    """Waits until `complaint` has nothing to say."""
    deadline = time.monotonic() + DEADLINE_SECONDS
    while True:
        try:
            said = complaint()
        except OSError as error:
            said = error
        if not said:
            return
        assert time.monotonic() < deadline, said
        time.sleep(0.25)


class Network:
    """The nodes, each started from the settings that we ship, and a Prometheus that scrapes them."""

    def __init__(self, binary, folder, cleanup):
        self.binary, self.folder, self.cleanup = binary, folder, cleanup
        self.api = {name: self.reserve() for name in [*SOUND, *EXPECTED_ALERTS]}
        self.listen = {name: self.reserve() for name in SOUND}
        self.prometheus = self.reserve()
        self.token_file = folder / "token"
        self.token_file.write_text(TOKEN)

    def reserve(self):
        """An address that stays bound but does not listen, so that nobody else is given it by chance."""
        holder = self.cleanup.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    def spawn(self, name, command):
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(command, stderr=log, start_new_session=True)
        self.cleanup.callback(stop, process, signal.SIGKILL)
        return process

    def start_node(self, name, *flags, under=(), seeds=None):
        command = [*under, self.binary, "node", "--config", DEPLOY / "tidewire.toml", "--outbound", "2", *flags]
        command += ["--data-dir", self.folder / name, "--api", self.api[name], "--api-token-file", self.token_file]
        command += ["--seed", seeds or ",".join(self.listen.values()).replace("127.0.0.1", "localhost")]
        process = self.spawn(name, command)
        eventually(lambda: http(self.api[name], "/healthz") != b"ok\n")
        return process

    def start_prometheus(self):
        text = (DEPLOY / "prometheus.yml").read_text().replace("15s", "1s").replace("    # ", "    ")
        text = re.sub(r" *For nodes that.*\n", "", text).replace("alerts.yml", str(DEPLOY / "alerts.yml"))
        text = text.replace('["127.0.0.1:7401"]', json.dumps(list(self.api.values())))
        config = self.folder / "prometheus.yml"
        config.write_text(text.replace("/etc/prometheus/tidewire-token", str(self.token_file)))
        flags = [f"--config.file={config}", f"--storage.tsdb.path={self.folder}/series"]
        self.spawn("prometheus", ["prometheus", *flags, f"--web.listen-address={self.prometheus}"])

    def submit(self, name, count, size=400):
        """Returns how many were accepted."""
        head = size.to_bytes(4, "big") + b"\1" + int(time.time() * 1000).to_bytes(8, "big") + b"\0"
        batch = b"".join(head + random.randbytes(size - 10) for _ in range(count))
        try:
            reply = http(self.api[name], "/v1/batches", batch)
        except urllib.error.HTTPError as refusal:
            assert refusal.code == 503, refusal
            return 0
        return sum(result["code"] == "accepted" for result in json.loads(reply)["results"])

    def ask(self, path, **query):
        try:
            return json.loads(http(self.prometheus, f"/api/v1/{path}?{urllib.parse.urlencode(query)}"))["data"]
        except urllib.error.HTTPError as error:
            assert error.code == 503, f"{query}: {error.read()}"
            raise

    def alerts(self):
        """For each node, those that are firing, or would be if their cause lasted."""
        names = {address: name for name, address in self.api.items()}
        raised = {name: set() for name in self.api}
        for alert in self.ask("alerts")["alerts"]:
            raised[names[alert["labels"]["instance"]]].add(alert["labels"]["alertname"])
        return raised


def stop(process, how=signal.SIGTERM):
    if process.poll() is None:
        os.killpg(process.pid, how)
    process.wait()


def stage_ailments(network):
    """The dead node is simply never started. One run of the damaged node is traced, for check_unit."""
    for name in SOUND:
        network.start_node(name, "--listen", network.listen[name])
    nowhere = network.api["dead"]
    network.start_node("hidden", "--listen", network.reserve(), "--advertise", nowhere, "--peer", nowhere)
    # Ten minutes ago, a peer left it a debt in the form of 0.1.1.
    start = int(time.time() - 600) * 1000 // 64
    (network.folder / "lonely").mkdir()
    (network.folder / "lonely/debts.txt").write_text(f"{1:064x} - claimed {start + 1} {start}?{start + 1}\n")
    network.start_node("lonely", seeds=network.api["dead"])
    network.start_node("early", under=["faketime", "-m", "--exclude-monotonic", "-f", "+60s"])
    network.start_node("full", "--max-pool-size", "4MiB")

    def has_room():
        network.submit("full", 10, size=20_000)
        return b"largest size" not in http(network.api["full"], "/v1/status") and "the small pool never filled"

    eventually(has_room)

    damaged = network.start_node("damaged", under=["strace", "-f", "-qq", "-o", network.folder / "calls"])
    eventually(lambda: not network.submit("damaged", 10) and "nothing was accepted")
    eventually(lambda: http(network.api["damaged"], "/readyz") != b"ready\n")
    http(network.api["damaged"], "/metrics")
    stop(damaged)
    with open(min((network.folder / "damaged/pool").glob("*.segment")), "r+b") as segment:
        segment.write(b"a cosmic ray")
    network.start_node("damaged")
    http(network.api["damaged"], "/v1/admissions?follow=false&partial=true")


def check_alerts(network):
    def complaint():
        network.submit("full", 1)
        for name in SOUND:
            network.submit(name, 20)
        raised = network.alerts()
        wrong = {name: raised[name] for name, expected in EXPECTED_ALERTS.items() if not expected <= raised[name]}
        # On a crowded machine any node may be slow or busy now and then, and the rules remember that for minutes.
        excused = {"TidewireSlowAnswers", "TidewireRefusingSubmissions"}
        wrong |= {name: raised[name] for name in SOUND if raised[name] - excused}
        return wrong and f"these nodes have the wrong alerts: {wrong}"

    eventually(complaint)


def check_rules(network):
    """Every rule must be tested somewhere, lead to a section of the runbook, and ask only for series that exist."""
    runbook = (DEPLOY.parent / "docs/runbook.md").read_text()
    sections = {title.lower().replace(" ", "-") for title in re.findall(r"^#+ (.*)", runbook, re.MULTILINE)}
    tested = set(re.findall(r"Tidewire\w+", (DEPLOY / "tests/alerts.yml").read_text())).union(*EXPECTED_ALERTS.values())
    for rule in network.ask("rules")["groups"][0]["rules"]:
        assert rule["health"] == "ok" and rule["name"] in tested, rule
        assert rule["annotations"]["runbook"].split("#")[1] in sections, rule
        for series in re.findall(r"tidewire_\w+(?:\{.*?\})?", rule["query"]):
            assert network.ask("query", query=series)["result"], f"no node has {series}"


def check_dashboard(network):
    """Every query must give numbers, for all nodes and for one, and have the labels that its legend names."""
    panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
    targets = [target for panel in panels for target in panel.get("targets", [])]
    assert targets
    for target in targets:
        for instance in [".+", network.api["first"]]:
            query = target["expr"].replace("$instance", instance).replace("$__rate_interval", "5m")
            labels = set(re.findall(r"\{\{(\w+)\}\}", target.get("legendFormat", "")))

            def complaint():
                found = network.ask("query", query=query)["result"]
                is_good = lambda one: math.isfinite(float(one["value"][1])) and labels <= one["metric"].keys()
                return not (found and all(map(is_good, found))) and f"{query} gives {found}"

            eventually(complaint)


def check_metrics(network):
    run("promtool", "check", "metrics", input=http(network.api["first"], "/metrics").decode())
    run("promtool", "check", "config", DEPLOY / "prometheus.yml")
    run("promtool", "test", "rules", DEPLOY / "tests/alerts.yml", DEPLOY / "tests/sponsor-alerts.yml")


def check_unit(network):
    """systemd must find it sound and well confined, and its filter must allow every call that a node was seen to make."""
    text, unit = (DEPLOY / "tidewire.service").read_text(), network.folder / "tidewire.service"
    unit.write_text(text.replace("/usr/local/bin/tidewire", str(network.binary)))
    assert "tidewire" not in (said := run("systemd-analyze", "verify", unit)), said
    run("systemd-analyze", "security", "--offline=true", "--threshold=14", unit)
    # But for reading the clock's state, which systemd counts as setting it, the unit must be confined so well.
    closed = network.folder / "closed.service"
    closed.write_text(unit.read_text().replace("SystemCallFilter=adjtimex clock_adjtime\n", "ProtectClock=yes\n"))
    run("systemd-analyze", "security", "--offline=true", "--threshold=13", closed)
    assert "\nCapabilityBoundingSet=\n" in text
    *groups, excepted = (set(words.split()) for words in re.findall(r"SystemCallFilter=~?(.*)", text))
    allowed, denied = (calls_in(*sets) for sets in groups)
    made = set(re.findall(r"^\d+ +(\w+)\(", (network.folder / "calls").read_text(), re.MULTILINE))
    assert "fdatasync" in made and made & excepted and "ProtectClock=" not in text
    assert made <= allowed - denied | excepted, made - (allowed - denied | excepted)


def check_sponsors_unit(network):
    unit = network.folder / "tidewire-sponsor.service"
    unit.write_text((DEPLOY / unit.name).read_text().replace("/usr/local/bin/tidewire", str(network.binary)))
    assert "tidewire" not in (said := run("systemd-analyze", "verify", unit)), said
    run("systemd-analyze", "security", "--offline=true", "--threshold=13", unit)


def calls_in(*sets):
    names = re.findall(r"^ +([@\w-]+)$", run("systemd-analyze", "syscall-filter", *sets), re.MULTILINE)
    return set().union(*(calls_in(name) if name.startswith("@") else {name} for name in names))


def main():
    checks = [check_alerts, check_rules, check_dashboard, check_metrics, check_unit, check_sponsors_unit]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        network = Network(Path(sys.argv[1]).resolve(), Path(folder), cleanup)
        try:
            stage_ailments(network)
            network.start_prometheus()
            for check in checks:
                check(network)
                print(f"{check.__name__} ... ok", flush=True)
        except AssertionError:
            for log in sorted(network.folder.glob("*.log")):
                print(f"---- {log.name}\n{log.read_text()[-2000:]}", file=sys.stderr)
            raise
    print(f"deploy: {len(checks)} passed, 0 failed")


if __name__ == "__main__":
    main()
