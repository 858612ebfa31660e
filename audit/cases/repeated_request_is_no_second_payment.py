"""W530: The other history. A proxy sends each request twice, and passes on the second answer. That must stay one payment."""

import subprocess
import sys
from typing import Self

import packages
from harness import BINARY, Gateway, Node, say

SOURCES = {
    "python": """
import sys, tidewire
tidewire.Submitter([sys.argv[1]], until="accepted").submit(b"python").result()
""",
    "typescript": """
import { Submitter } from "tidewire";
await (await new Submitter([process.argv[2]], { until: "accepted" }).submit(new TextEncoder().encode("typescript"))).result;
""",
}


class Repeating:
    """What a `Gateway` takes for a node, and for its connection."""

    def connect(self, _timeout: None) -> "Repeating":
        return Repeating()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def sendall(self, request: bytes) -> None:
        for _ in range(2):
            with node.connect() as far:
                far.sendall(request)
                self.answer = far.makefile("rb").read()

    def recv(self, _size: int) -> bytes:
        answer, self.answer = self.answer, b""
        return answer


languages, node = packages.languages(), Node("node").start()
api = Gateway(Repeating(), lambda _: None).api
statuses = [packages.start(language, SOURCES, api)[0].wait(60) for language in languages]
statuses.append(subprocess.run([BINARY, "submit", "--api", api], input=b"command", check=False).returncode)
say("three payments made", held := node.status()["transactions"], "transactions")
sys.exit(0 if held == 3 and not any(statuses) else 1)
