// One job of compare.py, through the TypeScript package. It prints the ID of each payment.

import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

const [clients, job, number, sponsor, owner, secret, token] = process.argv.slice(2);
const { Follower, Node, Signer, Sponsor, Submitter, Wallet } = await import(`${clients}/typescript/dist/index.js`);
const [count, nodes, ids, noise] = [Number(number), [process.env.TIDEWIRE_API], [], randomBytes(390)];

function payload(size) {
  noise.writeUInt32BE((noise.readUInt32BE() + 1) >>> 0);
  return noise.subarray(0, size);
}

if (job === "follow") {
  for await (const page of new Follower(nodes, { follow: false })) {
    for (const it of page.transactions) if (it.payload.length > 0) ids.push(it.id);
  }
} else if (job === "look-up") {
  const wanted = readFileSync(0, "utf8").trim().split("\n");
  for (const it of await new Node(nodes[0]).lookUp(wanted)) if (it.state === "held") ids.push(it.id);
} else if (job.startsWith("pay")) {
  const wallet = new Wallet(await Signer.create(secret, { owner }), [new Sponsor(sponsor, token)]);
  const submitter = new Submitter(nodes);
  let left = count;
  const pay = async () => {
    while (left-- > 0) ids.push((await wallet.pay(submitter, Buffer.from(payload(118)))).id);
  };
  await Promise.all(Array.from({ length: job === "pay-many" ? 64 : 1 }, pay));
} else {
  const [submitter, waiting] = [new Submitter(nodes), []];
  for (let [made, parents] = [0, []]; made < count; made++) {
    const submission = await submitter.submit(payload(job === "chain" ? 350 : 390), parents);
    if (job === "chain") parents = [submission.id];
    if (job === "in-turn") await submission.result;
    if (waiting.push(submission) === 20_000) for (const it of waiting.splice(0, 10_000)) ids.push(await it.result);
  }
  for (const it of waiting) ids.push(await it.result);
}
console.log(ids.join("\n"));
