/** The TypeScript half of wallets.py, which gives it the vectors and a network, and judges what it prints. */

import { Follower, Node, type Page, Signer, Sponsor, Submitter, Transaction, Wallet } from "tidewire";

declare const process: { argv: string[] };
const given = JSON.parse(process.argv[2] ?? "");
const fromHex = (text: string) => Uint8Array.from(text.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
const hex = (bytes?: Uint8Array) => bytes && Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");
const terms = (text: string) => new TextEncoder().encode(`${text} by TypeScript`);
const failure = (call: Promise<unknown>) => call.then(String, (error) => error.name);

async function vectors() {
  const { keys, network, payments, revocations, request } = given.vectors;
  const signer = await Signer.create(given.secret, { owner: keys.owner.public, network: network.name });
  const [drafts, read] = [[] as unknown[], [] as unknown[]];
  for (const it of payments) drafts.push(hex(await signer.draft(fromHex(it.terms), it.parents, it.created_ms)));
  for (const it of [...payments, ...revocations]) {
    const transaction = await Transaction.parse(fromHex(it.bytes));
    read.push([transaction.id, hex(transaction.terms) ?? null, hex(transaction.payer) ?? null]);
  }
  return {
    drafts,
    read,
    signature: hex(await signer.signRequest(fromHex(keys.sponsor.public), fromHex(request.body))),
  };
}

const [signer, stranger] = [
  await Signer.create(given.secret, given),
  await Signer.create(new Uint8Array(32).fill(7), given),
];
const submitter = new Submitter([given.node], { until: "accepted" });
const wallet = new Wallet(signer, [given.nowhere, given.sound]);
const burst = await wallet.endorseAll(Array.from({ length: 600 }, (_, number) => ({ terms: terms(`${number}`) })));
const submissions = await Promise.all(burst.map((it) => submitter.submitTransaction(it as Transaction)));
const accepted = await Promise.all(submissions.map((it) => it.result));
const calls = Array.from({ length: 200 }, (_, number) => terms(`call ${number}`));
const own = await Promise.all(calls.map(async (it) => hex((await wallet.endorse(it)).terms) === hex(it)));
const voided = await new Wallet(signer, [given.revoked]).endorse(terms("void"));
const pages: Page[] = [];
for await (const page of new Follower([given.node], { follow: false })) pages.push(page);
const elsewhere = await Signer.create(given.secret, { ...given, network: "trial" });
const digest = await new Node(given.node).digest(voided.createdMs, voided.createdMs + 1, { gaps: true });
const outcome = {
  vectors: await vectors(),
  own: own.filter(Boolean).length,
  burst: new Set(accepted).size,
  void: await failure((await submitter.submitTransaction(voided)).result),
  lookup: (await new Node(given.node).lookUp([voided.id]))[0]?.state,
  covered: [voided.id, accepted[0] ?? ""].map((id) => pages.at(-1)?.voids.some((it) => it.covers(id))),
  digest: digest.voids?.some((it) => it.from_ms <= voided.createdMs && voided.createdMs < it.to_ms),
  moved: hex(
    (await new Wallet(signer, [given.revoked, given.sound]).pay(submitter, terms("child"), [voided.id])).payer,
  ),
  stuck: await failure(new Wallet(signer, [given.revoked], { patienceMs: 300 }).pay(submitter, terms("stuck"))),
  stranger: await failure(new Wallet(stranger, [given.sound]).endorse(terms("new"))),
  token: hex((await new Wallet(stranger, [new Sponsor(given.sound, given.token)]).endorse(terms("new"))).payer),
  elsewhere: await failure(new Wallet(elsewhere, [given.sound]).endorse(terms("trial"))),
  swapped: [
    await failure(Signer.create(given.owner, given)),
    await failure(Signer.create(given.secret, { owner: given.secret })),
  ],
  huge: await failure(wallet.endorse(new Uint8Array(65_400))),
  down: await failure(new Wallet(signer, [given.nowhere], { patienceMs: 0 }).endorse(terms("down"))),
};
console.log(JSON.stringify(outcome));
