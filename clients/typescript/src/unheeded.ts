/** Failures whose `result` nobody has looked at. They are named on standard error when the program ends. */

const NAMED_MAX = 20_000;
const failures = new Map<string, string>();
const { process } = globalThis as { process?: { once?(event: "exit", listener: () => void): void } };
let isListening = false;

export function nameAtExit(id: string, error: Error): void {
  if (failures.size < NAMED_MAX) failures.set(id, String(error));
  if (isListening) return;
  isListening = true;
  process?.once?.("exit", () => {
    for (const [id, words] of failures) console.error(`tidewire: the program ends, and ${id} is ${words}`);
  });
}

export function spareAtExit(id: string): void {
  failures.delete(id);
}
