"""Prints each of the test network's JSON reports as a row of the tables in README.md."""

import json
import pathlib
import sys


def figure(value, digits):
    return "never" if value is None else f"{value:,.{digits}f}"


for path in map(pathlib.Path, sys.argv[1:]):
    report = json.loads(path.read_text())
    scenario, cost, delivery, driver = (report[key] for key in ("scenario", "costs", "time_from_making", "driver"))
    broken = [verdict["promise"] for verdict in report["verdicts"] if not verdict["kept"]]
    cells = [
        path.stem,
        figure(scenario["load"]["rate"], 0),
        str(scenario["seed"]),
        *(figure(cost["all"][key], 1) for key in ("overhead", "cpu_microseconds", "peak_memory_mb")),
        *(figure(delivery[key], 2) for key in ("p50", "p99", "max")),
        f"{report['accepted']:,} of {report['made']:,}",
        f"{driver['cores used by nodes']:.1f} + {driver['cores used']:.1f}",
        ", ".join(broken) or "none",
        "; ".join(report["overloads"]) or "no",
    ]
    print("|", " | ".join(cells), "|")
