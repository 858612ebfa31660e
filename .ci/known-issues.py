#!/usr/bin/env python3
"""Writes docs/known-issues.md and the README's known issues from the files in journal/bugs/open.

Each of those has a line `- **Kind:** ...` and a line `- **Summary:** ...`. With --check, it fails if a page is out of date.
"""

import re
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
GRAVE_KINDS = ["Losses", "Wrong answers"]
KINDS = [
    *GRAVE_KINDS,
    "Payments that may never arrive",
    "Hangs and holes",
    "`not_ready` without need",
    "`busy` without need",
    "Late payments",
    "Stops, warnings and costs",
]
PAGE_HEAD = """# Known issues

These are all the open bugs. Each link leads to the conditions and what was tried. Nearly all have a test that is expected to fail, though not for every form.
To *deny* a payment is to answer as if it did not exist. A listener's *diallers* are its inbound peers, and a *follower* is a client that reads the feed.

`.ci/known-issues.py` writes this page from the files in [`journal/bugs/open`](../journal/bugs/open).
"""
README_HEAD = """## Known issues

These are the open bugs that can lose a payment or give a wrong answer. [Another page](docs/known-issues.md) also has the delays, refusals and costs.
"""


class Bug(NamedTuple):
    number: int
    name: str
    kind: str
    summary: str
    path: Path


def read_bug(path: Path) -> Bug:
    fields = dict(re.findall(r"(?m)^- \*\*(Kind|Summary):\*\* (.+)", path.read_text()))
    if fields.get("Kind") not in KINDS or "Summary" not in fields:
        sys.exit(f"{path.name} needs a Summary, and one of these as its Kind: {'; '.join(KINDS)}")
    name = path.name.partition("-")[0]
    return Bug(int(name[1:]), name, fields["Kind"], fields["Summary"], path.relative_to(ROOT))


def sections(bugs: list[Bug], kinds: list[str], heading: str, to_root: str) -> str:
    text = ""
    for kind in kinds:
        lines = [f"- [{it.name}]({to_root}{it.path}) {it.summary}\n" for it in bugs if it.kind == kind]
        text += f"\n{heading} {kind}\n\n{''.join(lines)}" if lines else ""
    return text


def main() -> str | None:
    bugs = sorted(map(read_bug, (ROOT / "journal/bugs/open").glob("*.md")), reverse=True)
    readme = ROOT / "README.md"
    grave = README_HEAD + sections(bugs, GRAVE_KINDS, "###", "") + "\n"
    pages = {
        ROOT / "docs/known-issues.md": PAGE_HEAD + sections(bugs, KINDS, "##", "../"),
        readme: re.sub(r"(?ms)^## Known issues\n.*?(?=^## )", lambda _: grave, readme.read_text()),
    }
    for path, text in pages.items():
        if "--check" not in sys.argv:
            path.write_text(text)
        elif path.read_text() != text:
            return f"{path.relative_to(ROOT)} is out of date: run .ci/known-issues.py"
    return None


sys.exit(main())
