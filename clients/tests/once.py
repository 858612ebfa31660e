"""One run of any client, which submits some lines and says what became of each."""

import os
import subprocess
from collections.abc import Mapping, Sequence

import packages
from harness import BINARY, ROOT, need, say, spawn

PACKAGES = ["python", "typescript"]
CLIENTS = ["command", *PACKAGES]
SOURCES = {
    "python": """
import sys, tidewire
_, lines, apis, copies, patience, *parents = sys.argv
with tidewire.Submitter(apis.split(","), until="accepted", copies=int(copies), patience=float(patience)) as submitter:
    for it in [submitter.submit(line, parents) for line in open(lines, "rb").read().splitlines()]:
        print("-" if it.exception() else it.id)
""",
    "typescript": """
import { readFileSync } from "node:fs";
import { Submitter } from "tidewire";
const [lines, apis, copies, patience, ...parents] = process.argv.slice(2), all = [];
const submitter = new Submitter(apis.split(","), { until: "accepted", copies: +copies, patienceMs: 1000 * patience });
for (const line of readFileSync(lines, "utf8").split("\\n")) all.push(await submitter.submit(Buffer.from(line), parents));
for (const it of all) console.log(await it.result.catch(() => "-"));
""",
}


def words_of(client: str, sources: Mapping[str, str], *arguments: object) -> list[list[str]]:
    """What a package's program prints."""
    process, lines = packages.start(client, sources, *arguments)
    need(process.wait(120) == 0, "the program has failed")
    say(*lines()[:5])
    return lines()


def submit(
    client: str,
    apis: Sequence[str],
    lines: Sequence[str],
    *,
    copies: int = 1,
    patience_s: int = 30,
    parents: Sequence[str] = (),
    timeout_s: int = 120,
) -> list[str]:
    """The IDs of those that it has confirmed in time."""
    given = ROOT / f"{os.urandom(4).hex()}.lines"
    given.write_text("\n".join(lines))
    if client == "command":
        flags = ["--api", ",".join(apis), "--copies", copies, "--patience", f"{patience_s}s", "--format", "lines"]
        output = given.with_suffix(".ids")
        process = spawn(BINARY, "submit", *flags, *(f"--parent={it}" for it in parents), given, stdout=output.open("w"))
        read = lambda: [it.split() for it in output.read_text().splitlines()]
    else:
        process, read = packages.start(client, SOURCES, given, ",".join(apis), copies, patience_s, *parents)
    try:
        process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        process.kill()
    ids = [id for [id] in read() if len(id) == 80]
    say(f"{len(ids)} of {len(lines)} were confirmed")
    return ids
