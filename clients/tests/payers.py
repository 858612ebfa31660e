"""The three clients behind one interface. The Rust one is `tidewire submit`, once with payloads and once with `--whole`."""

import contextlib
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

import packages
from harness import BINARY, ROOT, id_of, make, need, spawn, until

# Each line is `NUMBER pay PAYLOAD [PARENT_NUMBER]`, or `NUMBER again EARLIER_NUMBER`.
SOURCES = {
    "python": """
import os, sys, tidewire
_, addresses, token, until, patience = sys.argv
submitter = tidewire.Submitter([tidewire.Node(it, token) for it in addresses.split(",")], until=until, patience=float(patience))
made, say = {}, lambda *words: os.write(1, f"{' '.join(words)}\\n".encode())
for line in sys.stdin:
    number, verb, word, *parents = line.split()
    try:
        if not all(it in made for it in parents):
            raise tidewire.Unavailable
        made[number] = submitter.submit(word.encode(), [made[it].id for it in parents]) if verb == "pay" else submitter.submit_transaction(made[word].transaction)
    except tidewire.TidewireError as error:
        say(number, "outcome", type(error).__name__)
        continue
    say(number, "id", made[number].id)
    made[number].add_done_callback(lambda it, number=number: say(number, "outcome", type(it.exception()).__name__ if it.exception() else "ok"))
""",
    "typescript": """
import { createInterface } from "node:readline";
import { Node, Submitter, Unavailable } from "tidewire";
const [addresses, token, until, patience] = process.argv.slice(2), made = {};
const submitter = new Submitter(addresses.split(",").map((it) => new Node(it, token)), { until, patienceMs: 1000 * patience });
for await (const line of createInterface({ input: process.stdin })) {
  const [number, verb, word, ...parents] = line.split(" ");
  try {
    if (!parents.every((it) => made[it])) throw new Unavailable();
    made[number] = await (verb === "pay" ? submitter.submit(Buffer.from(word), parents.map((it) => made[it].id)) : submitter.submitTransaction(made[word].transaction));
  } catch (error) {
    console.log(number, "outcome", error.name);
    continue;
  }
  console.log(number, "id", made[number].id);
  made[number].result.then(() => "ok", (error) => error.name).then((it) => console.log(number, "outcome", it));
}
""",
}


@dataclass(eq=False)
class Call:
    payload: str
    parent: "Call | None" = None
    # The earlier call whose transaction this one sends again.
    repeats: "Call | None" = None
    id: str = ""
    # `ok`, or the name of the packages' error.
    outcome: str = ""


class Payer:
    has_chains = True

    def __init__(self, name: str, addresses: str, until: str, patience_s: int) -> None:
        self.name, self.token = name, f"the-token-of-the-{name}"
        self.addresses, self.until, self.patience_s = addresses, until, patience_s
        self.calls: list[Call] = []

    def send(self, calls: list[Call]) -> None:
        raise NotImplementedError

    def read(self) -> None:
        """Fills in what the client has said of its calls so far."""
        raise NotImplementedError

    def is_done(self) -> bool:
        self.read()
        return all(it.outcome for it in self.calls)


class Package(Payer):
    def __init__(self, name: str, addresses: str, until: str, patience_s: int) -> None:
        super().__init__(name, addresses, until, patience_s)
        arguments = addresses, self.token, until, patience_s
        self.process, self.lines = packages.start(name, SOURCES, *arguments, stdin=subprocess.PIPE, bufsize=0)

    def send(self, calls: list[Call]) -> None:
        for call in calls:
            payment = f"pay {call.payload} {self.calls.index(call.parent)}" if call.parent else f"pay {call.payload}"
            words = f"again {self.calls.index(call.repeats)}" if call.repeats else payment
            self.process.stdin.write(f"{len(self.calls)} {words}\n".encode())
            self.calls.append(call)

    def read(self) -> None:
        lines = self.lines()
        need(len({(number, field) for number, field, _ in lines}) == len(lines), "a call has ended twice")
        for number, field, value in lines:
            setattr(self.calls[int(number)], field, value)


@dataclass
class Run:
    process: subprocess.Popen[bytes]
    output: Path
    errors: Path
    calls: list[Call]


class Command(Payer):
    """Once a run has given up, the next line starts another, with the same outbox."""

    def __init__(self, name: str, addresses: str, until: str, patience_s: int) -> None:
        super().__init__(name, addresses, until, patience_s)
        self.has_chains = name == "submit-whole"
        self.runs: list[Run] = []
        self.transactions: dict[str, bytes] = {}
        (ROOT / f"{name}.token").write_text(self.token)

    def send(self, calls: list[Call]) -> None:
        if not self.runs or self.runs[-1].process.poll() is not None:
            self.runs.append(self.start())
        run, lines = self.runs[-1], [self.wrap(it).hex() if self.has_chains else it.payload for it in calls]
        run.calls += calls
        self.calls += calls
        assert run.process.stdin
        with contextlib.suppress(BrokenPipeError):
            run.process.stdin.write("".join(f"{it}\n" for it in lines).encode())

    def wrap(self, call: Call) -> bytes:
        def is_new() -> bool:
            raw = make([call.parent.id] if call.parent else [], payload=call.payload.encode())
            call.id = id_of(raw)
            return self.transactions.setdefault(call.id, raw) is raw

        if call.repeats:
            call.id = call.repeats.id
        else:
            until(is_new, step=0.001)
        return self.transactions[call.id]

    def start(self) -> Run:
        output, errors = (ROOT / f"{self.name}-{len(self.runs)}.{it}" for it in ("out", "err"))
        flags = ["--api", self.addresses, "--api-token-file", ROOT / f"{self.name}.token", "--quiet"]
        flags += ["--patience", f"{self.patience_s}s", "--outbox", ROOT / f"{self.name}.outbox"]
        flags += ["--whole", "--format", "hex"] if self.has_chains else ["--format", "lines"]
        flags += ["--until-relayed"] if self.until == "relayed" else []
        with output.open("w") as out, errors.open("w") as err:
            process = spawn(BINARY, "submit", *flags, stdin=subprocess.PIPE, stdout=out, stderr=err, bufsize=0)
        return Run(process, output, errors, [])

    def read(self) -> None:
        for run in self.runs:
            status, answers = run.process.poll(), run.output.read_text().split("\n")[:-1]
            complaints = dict(re.findall(r"(?m)^error: line (\d+): (.*)", run.errors.read_text()))
            for number, (call, answer) in enumerate(zip(run.calls, answers), 1):
                if answer == "-":
                    call.outcome = as_a_person_reads(complaints[str(number)])
                else:
                    call.id, call.outcome = answer, "ok"
            for call in run.calls[len(answers) :] if status is not None else []:
                call.outcome = "Unavailable"


def as_a_person_reads(complaint: str) -> str:
    meanings = {"nothing was sent": "Unavailable", "has rejected": "Rejected", "anew": "Outdated"}
    return next((meaning for words, meaning in meanings.items() if words in complaint), "Unconfirmed")
