"""Runs a small program against the Python package and the TypeScript package of the working directory."""

import functools
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from harness import ROOT, spawn

CLIENTS = Path("clients").resolve()

# A process, and a function that gives the words of each line that it has printed.
Program = tuple[Any, Callable[[], list[list[str]]]]


@functools.cache
def typescript() -> Path:
    """A project in which the package is installed. `TIDEWIRE_PACKAGE` may name one that has been built already."""
    package, build = ROOT / "project" / "node_modules" / "tidewire", os.environ.get("TIDEWIRE_PACKAGE")
    if not build:
        build = str(ROOT / "typescript")
        shutil.copytree(CLIENTS / "typescript", build, ignore=shutil.ignore_patterns("node_modules", "dist"))
        subprocess.run("npm ci --silent --no-audit --no-fund && npx tsc", shell=True, cwd=build, check=True, timeout=90)
    shutil.copytree(Path(build, "dist"), package / "dist")
    shutil.copy(Path(build, "package.json"), package)
    return ROOT / "project"


def languages() -> list[str]:
    typescript()
    return ["python", "typescript"]


def start(
    language: str,
    sources: Mapping[str, str],
    *arguments: object,
    environment: Mapping[str, str] | None = None,
    **options: Any,
) -> Program:
    name, is_python = f"{language}-{os.urandom(4).hex()}", language == "python"
    output, program = ROOT / f"{name}.out", ROOT / f"{name}.py" if is_python else typescript() / f"{name}.mjs"
    program.write_text(sources[language])
    python = {"PYTHONPATH": str(CLIENTS / "python" / "src"), "PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    options.update(stdout=output.open("w"), env={**os.environ, **python, **(environment or {})})
    process = spawn(sys.executable if is_python else "node", program, *arguments, **options)
    return process, lambda: [line.split() for line in output.read_text().split("\n")[:-1]]
