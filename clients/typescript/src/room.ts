const COUNT_MAX = 20_000;
const COUNT_MIN = 100;
const BYTES_MAX = 32 << 20;
/** Shares of `max-clock-error`. Beyond the second, a stamp would be too old by the time that a node judged it. */
const AGE_PROMPT = 0.25;
export const AGE_MAX = 0.95;

/**
 * Bounds the payments that are on their way. Those that wait take their turns in order, and no processor time.
 *
 * It shrinks when a payment grows too old in the queue, and grows with each that gets through promptly.
 */
export class Room {
  #countMax = COUNT_MAX;
  #count = 0;
  #bytes = 0;
  #lastTurn: Promise<void> = Promise.resolve();
  #wake: () => void = () => {};

  take(bytes: number, { forANewStamp }: { forANewStamp: boolean }): Promise<void> {
    this.#lastTurn = this.#lastTurn.then(async () => {
      while (this.#count >= (forANewStamp ? this.#countMax : COUNT_MAX) || this.#bytes >= BYTES_MAX) {
        await new Promise<void>((wake) => {
          this.#wake = wake;
        });
      }
      this.#count++;
      this.#bytes += bytes;
    });
    return this.#lastTurn;
  }

  noteOutdated(): void {
    this.#countMax = COUNT_MIN;
  }

  noteServed(age: number): void {
    if (age < AGE_PROMPT && this.#countMax < COUNT_MAX) this.#countMax++;
  }

  giveBack(bytes: number): void {
    this.#count--;
    this.#bytes -= bytes;
    this.#wake();
  }
}
