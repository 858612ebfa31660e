/** What is named on standard error when the program ends: payments under way, and failures that nobody has looked at. */

import type { Transaction } from "./transaction.js";

type Payment = { readonly transaction: Transaction };

interface Process {
  once?(event: "exit", listener: () => void): void;
  stderr?: { _handle?: { setBlocking?(isBlocking: boolean): void } };
}

const NAMED_MAX = 20_000;
const failures = new Map<string, string>();
const underWay = new Set<Payment>();
const { process } = globalThis as { process?: Process };

process?.once?.("exit", () => {
  // Node would queue what a pipe does not take at once, and nothing runs after this.
  if (underWay.size + failures.size > 0) process.stderr?._handle?.setBlocking?.(true);
  for (const { transaction } of underWay) failures.set(transaction.id, "Unconfirmed: it may still spread");
  for (const [id, words] of failures) console.error(`tidewire: the program ends, and ${id} is ${words}`);
});

export function noteUnderWay(payment: Payment): void {
  underWay.add(payment);
}

export function noteFinished(payment: Payment): void {
  underWay.delete(payment);
}

export function nameAtExit(id: string, error: Error): void {
  if (failures.size < NAMED_MAX) failures.set(id, String(error));
  else console.error(`tidewire: too many failures have not been looked at, and ${id} is ${error}`);
}

export function spareAtExit(id: string): void {
  failures.delete(id);
}
