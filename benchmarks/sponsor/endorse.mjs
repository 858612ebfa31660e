// As crates/client/examples/endorse.rs, in TypeScript's package.

import { Signer, Sponsor, Transaction, Wallet } from "../../clients/typescript/dist/index.js";

const [sponsor, owner, secret, token, callers, batch] = process.argv.slice(2);
const wallet = new Wallet(await Signer.create(secret, { owner }), [new Sponsor(sponsor, token)]);
const [end, seconds] = [performance.now() + 3000, []];

async function call() {
  for (let began = performance.now(); began < end; began = performance.now()) {
    const payments = Array.from({ length: batch }, () => ({ terms: crypto.getRandomValues(new Uint8Array(118)) }));
    if (!(await wallet.endorseAll(payments)).every((it) => it instanceof Transaction)) throw new Error("not endorsed");
    seconds.push((performance.now() - began) / 1000);
  }
}

await Promise.all(Array.from({ length: callers }, call));
console.log(JSON.stringify(seconds));
