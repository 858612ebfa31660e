/** A user of the installed TypeScript package: `gateway.js relayed|accepted|follow NODES ARGUMENT...`. See one_node_dies.py. */

import { Follower, Node, type Submission, Submitter } from "tidewire";

declare const process: { argv: string[] };

const [role, addresses = "", ...rest] = process.argv.slice(2);
const [nodes, [first = 0, second = 1]] = [addresses.split(","), rest.map(Number)];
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
  const [lookup] = await new Node(nodes.at(-1) ?? "").lookUp(ids.slice(1, 2));
  if (lookup?.state !== "held") throw new Error(JSON.stringify(lookup));
} else {
  const decoder = new TextDecoder();
  for await (const { transactions } of new Follower(nodes, { shard: [first, second] })) {
    const lines = transactions.map(({ id, payload }) => `${id} ${decoder.decode(payload).trim()}`);
    if (lines.length > 0) console.log(lines.join("\n"));
  }
}
