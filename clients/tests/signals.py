"""When a signal kills a program, its package names each payment whose outcome is unknown and that it has not looked at."""

import re
import shutil
import time

import packages
from harness import ROOT, Gateway, Node, need, say, until

# Of four payments, one is accepted, two end as `Unconfirmed`, and one is under way. It looks at the first two.
SOURCES = {
    "python": """
import signal, socket, sys, time, tidewire
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
socket.setdefaulttimeout(30)
sound, failing, patient = (tidewire.Submitter([it], until="accepted", patience=patience) for it, patience in zip(sys.argv[1:], [30, 0, 60]))
all = [sound.submit(b"accepted"), failing.submit(b"unheeded"), failing.submit(b"heeded"), patient.submit(b"under way")]
all[0].result(), all[2].exception()
print(all[1].id, all[3].id)
time.sleep(60)
""",
    "typescript": """
delete process.getBuiltinModule;
const { Submitter } = await import("tidewire");
const [sound, failing, patient] = [30, 0, 60].map((it, at) => new Submitter([process.argv[2 + at]], { until: "accepted", patienceMs: 1000 * it }));
const all = [];
for (const [it, words] of [[sound, "accepted"], [failing, "unheeded"], [failing, "heeded"], [patient, "under way"]]) all.push(await it.submit(Buffer.from(words)));
await new Promise((resolve) => setTimeout(resolve, 1000));
await all[0].result, await all[2].result.catch(() => {});
console.log(all[1].id, all[3].id);
""",
}


def names_the_right_ones(client: str, environment: dict[str, str]) -> bool:
    """Node.js is made to look like one before 20.16."""
    node, errors = Node("node").start(), ROOT / "errors"
    failing = Gateway(node, lambda line: (502, b"") if line.startswith("POST") else None).api
    process, lines = packages.start(client, SOURCES, node.api, failing, failing, environment=environment, stderr=errors.open("w"))
    until(lambda: lines() or process.poll() is not None)
    process.kill()
    expected = sorted(*lines() or [[]])
    until(lambda: errors.read_text().count("\n") >= 2, 10)
    time.sleep(0.5)
    say(errors.read_text())
    return len(expected) == 2 and sorted(re.findall(r"and (\w{80}) is Unconfirmed", errors.read_text())) == expected


def a_signal_names_what_is_unconfirmed(client: str) -> bool:
    return names_the_right_ones(client, {})


def also_without_awk(client: str) -> bool:
    need(program := shutil.which("node"), "there is no node")
    (ROOT / "node").symlink_to(str(program))
    return names_the_right_ones(client, {"PATH": str(ROOT)})


CHECKS = FOR_PACKAGES = [a_signal_names_what_is_unconfirmed, also_without_awk]
