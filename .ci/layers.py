#!/usr/bin/env python3
"""Checks that each module of the protocol imports only from lower layers, and keeps to its budget of lines."""

import collections
import re
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent / "crates/protocol/src"
# Lowest first.
LAYERS = [
    {"types"},
    {"wire"},
    {"io", "measure"},
    {"clock", "context"},
    {"links", "holdings", "uploads"},
    {"intake", "admission", "denial", "absence"},
    {"flood", "reconcile", "pull"},
    {"replay", "readiness", "check"},
    {"repair"},
    {"relay"},
    {"memory_pool"},
]
LAYER = {module: number for number, modules in enumerate(LAYERS) for module in modules}
# Lines without tests. Lower a budget when its module shrinks. The whole is meant to fall to 30,000.
BUDGETS = {
    "readiness": 4657,
    "flood": 5159,
    "links": 3992,
    "holdings": 3096,
    "pull": 2401,
    "wire": 2547,
    "replay": 2365,
    "relay": 2307,
    "reconcile": 1908,
    "denial": 1507,
    "clock": 1628,
    "absence": 2866,
    "repair": 1285,
    "check": 1251,
    "io": 1128,
    "types": 950,
    "admission": 1077,
    "context": 536,
    "intake": 594,
    "uploads": 419,
    "measure": 317,
    "memory_pool": 184,
}
TESTS_ONLY = {"lib", "testing", "specification"}


def first_names(tree: str) -> list[str]:
    """Of each path in what follows a `::`, up to the end of its `use`."""
    if not tree.startswith("{"):
        return re.findall(r"^\w+", tree)
    flat, replaced = tree[1:], 1
    while replaced:
        flat, replaced = re.subn(r"\{[^{}]*\}", "", flat)
    return re.findall(r"(?:^|,)\s*(\w+)", flat)


def main() -> str | None:
    exports = re.findall(r"(?m)^pub(?:\(crate\))? use (\w+)::(?:\w+::)*([^;]+);", (SOURCE / "lib.rs").read_text())
    homes = {name: module for module, tree in exports for name in first_names(tree)}
    lines: collections.Counter[str] = collections.Counter()
    breaches = set()
    for path in SOURCE.rglob("*.rs"):
        module, *rest = path.relative_to(SOURCE).with_suffix("").parts
        if module in TESTS_ONLY or "tests" in rest:
            continue
        if module not in LAYER:
            return f"{module} is in no layer"
        code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", path.read_text())[0]
        lines[module] += code.count("\n")
        trees = re.findall(r"\bcrate::(\{[^;]+|\w+)", re.sub(r"//.*", "", code))
        for imported in {homes.get(name, name) for tree in trees for name in first_names(tree)} - {module}:
            if LAYER[imported] >= LAYER[module]:
                breaches.add(f"{path.relative_to(SOURCE)} imports from {imported}")
    breaches |= {f"{it} is over its budget of {BUDGETS[it]} lines" for it in lines if lines[it] > BUDGETS[it]}
    print(*(f"{count:6} {module}" for module, count in lines.most_common()), f"{lines.total():6} in all", sep="\n")
    return "\n".join(sorted(breaches)) or None


sys.exit(main())
