#!/usr/bin/env python3
"""Writes the README's known issues from the files in journal/bugs/open.

Each of those has a line `- **Kind:** ...` and a line `- **Summary:** ...`. With --check, it fails if the README is out of date.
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
HEAD = """## Known issues

These are all the open bugs. Each link leads to the conditions, the test and what was tried. To *deny* a payment is to answer as if it did not exist.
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


def section(kind: str, bugs: list[Bug]) -> str:
    lines = "".join(f"- [{it.name}]({it.path}) {it.summary}\n" for it in bugs)
    if kind in GRAVE_KINDS:
        return f"\n### {kind}\n\n{lines}"
    title = re.sub(r"`(.+?)`", r"<code>\1</code>", kind)
    return f"\n<details><summary>{title} ({len(bugs)})</summary>\n\n{lines}\n</details>\n"


def main() -> str | None:
    bugs = sorted(map(read_bug, (ROOT / "journal/bugs/open").glob("*.md")), reverse=True)
    by_kind = {kind: [it for it in bugs if it.kind == kind] for kind in KINDS}
    issues = HEAD + "".join(section(kind, some) for kind, some in by_kind.items() if some) + "\n"
    readme = ROOT / "README.md"
    text = re.sub(r"(?ms)^## Known issues\n.*?(?=^## )", lambda _: issues, readme.read_text())
    if "--check" not in sys.argv:
        readme.write_text(text)
    elif readme.read_text() != text:
        return "README.md is out of date: run .ci/known-issues.py"
    return None


sys.exit(main())
