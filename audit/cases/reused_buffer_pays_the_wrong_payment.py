"""W271: The TypeScript `submit` reads its payload only after an `await`, so a buffer that is filled again sends the later payment in its place.

In the control each payment has a buffer of its own.
"""

import struct
import sys

import packages
from harness import CONTROL, Node, need

SOURCE = """
import { Submitter } from "tidewire";
const submitter = new Submitter([process.argv[2]], { until: "accepted" });
const shared = Buffer.alloc(4);
await Promise.all([1, 2, 3].map(async (number) => {
  const buffer = process.argv[3] === "True" ? Buffer.alloc(4) : shared;
  buffer.writeUInt32BE(number);
  console.log(number, await (await submitter.submit(buffer)).result);
}));
"""

need(packages.typescript(), "the package does not build")
node = Node("node").start()
process, lines = packages.start("typescript", {"typescript": SOURCE}, node.api, CONTROL)
need(process.wait(60) == 0 and len(lines()) == 3, "the gateway has failed")
wrong = sum(node.ask(f"/v1/transactions/{id}")[1][-4:] != struct.pack(">I", int(number)) for number, id in lines())
print(f"{wrong} of 3 confirmed payments have another one's payload; the node holds {node.status()['transactions']}")
sys.exit(1 if wrong else 0)
