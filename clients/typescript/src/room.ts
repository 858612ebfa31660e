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
  #waiting = 0;
  #wake: () => void = () => {};

  /** Returns what to wait for, unless it has room at once. */
  take(bytes: number, { forANewStamp }: { forANewStamp: boolean }): Promise<void> | undefined {
    if (this.#waiting === 0 && this.#takeIfLeft(bytes, forANewStamp)) return undefined;
    this.#waiting++;
    this.#lastTurn = this.#lastTurn.then(async () => {
      while (!this.#takeIfLeft(bytes, forANewStamp)) {
        await new Promise<void>((wake) => {
          this.#wake = wake;
        });
      }
      this.#waiting--;
    });
    return this.#lastTurn;
  }

  #takeIfLeft(bytes: number, forANewStamp: boolean): boolean {
    if (this.#count >= (forANewStamp ? this.#countMax : COUNT_MAX) || this.#bytes >= BYTES_MAX) return false;
    this.#count++;
    this.#bytes += bytes;
    return true;
  }

  noteOutdated(): void {
    this.#countMax = COUNT_MIN;
  }

  noteServed(age: () => number): void {
    if (this.#countMax < COUNT_MAX && age() < AGE_PROMPT) this.#countMax++;
  }

  giveBack(bytes: number): void {
    this.#count--;
    this.#bytes -= bytes;
    this.#wake();
  }
}
