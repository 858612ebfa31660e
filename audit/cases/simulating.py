"""For cases that simulate a shipped scenario, with `tidewire-lab` beside the program."""

import re
import subprocess
from pathlib import Path

from harness import BINARY, need


def delivers_as_promised(scenario: str) -> bool:
    """Whether seed 1 takes at most 10 s at p99, whatever the scenario itself allows."""
    return is_kept("delivery", scenario, 'limits.delivery_p99="10s"')


def is_kept(promise: str, scenario: str, *changes: str) -> bool:
    """Whether seed 1 keeps a promise."""
    file = Path(__file__).resolve().parents[2] / "scenarios" / scenario
    command = [str(Path(BINARY).with_name("tidewire-lab")), "sim", str(file), "--seed", "1", *(f"--set={it}" for it in changes)]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    verdicts = re.findall(rf"^(?:kept|BROKEN) +{promise} .*", run.stdout, re.MULTILINE)
    need(verdicts, run.stderr[-1000:])
    print(verdicts[0])
    return verdicts[0].startswith("kept")
