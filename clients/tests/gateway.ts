/** A user of the installed TypeScript package: `gateway.js relayed|accepted|again|three|follow NODES ARGUMENT...`. See one_node_dies.py. */

import { Follower, Node, type Submission, Submitter, Transaction } from "tidewire";

declare const process: { argv: string[]; env: { TOKEN?: string } };

const [role, addresses = "", ...rest] = process.argv.slice(2);
const nodes = addresses.split(",").map((address) => new Node(address, process.env.TOKEN));
const [first = 0, second = 1] = rest.map(Number);
if (role === "relayed" || role === "accepted") {
  const [count, rate, began, submitter] = [first, second, performance.now(), new Submitter(nodes, { until: role })];
  const payments: Submission[] = [];
  for (let number = 0; number < count; number++) {
    // Every second payment extends one of five chains.
    const parent = number % 2 ? payments[number - 10] : undefined;
    const payload = new TextEncoder().encode(`typescript-${number}`.padEnd(350));
    payments.push(await submitter.submit(payload, parent ? [parent.id] : []));
    const aheadMs = began + (1000 * number) / rate - performance.now();
    if (number % 100 === 0 && aheadMs > 0) await new Promise((resolve) => setTimeout(resolve, aheadMs));
  }
  const ids = await Promise.all(payments.map((payment) => payment.result));
  console.log(ids.join("\n"));
  const [lookup] = (await nodes.at(-1)?.lookUp(ids.slice(1, 2))) ?? [];
  if (lookup?.state !== "held") throw new Error(JSON.stringify(lookup));
} else if (role === "again") {
  const submitter = new Submitter(nodes);
  const { raw, id } = await submitter.wrap(new TextEncoder().encode("an earlier run may have sent this"));
  await (await submitter.submitTransaction(new Transaction(raw, id))).result;
} else if (role === "three") {
  const [submitter, encoder] = [new Submitter(nodes, { patienceMs: 5000 }), new TextEncoder()];
  const parent = await submitter.submit(encoder.encode("this goes alone"));
  const other = await submitter.submit(encoder.encode("this goes with the child"));
  await submitter.submit(encoder.encode("a child"), [parent.id]);
  await other.result;
} else {
  const decoder = new TextDecoder();
  for await (const { transactions } of new Follower(nodes, { shard: [first, second] })) {
    const lines = transactions.map(({ id, payload }) => `${id} ${decoder.decode(payload).trim()}`);
    if (lines.length > 0) console.log(lines.join("\n"));
  }
}
