const COUNT_MAX = 20_000;
const BYTES_MAX = 32 << 20;

/** Bounds the payments that are on their way. Those that wait take their turns in order, and no processor time. */
export class Room {
  #count = 0;
  #bytes = 0;
  #lastTurn: Promise<void> = Promise.resolve();
  #wake: () => void = () => {};

  take(bytes: number): Promise<void> {
    this.#lastTurn = this.#lastTurn.then(async () => {
      while (this.#count >= COUNT_MAX || this.#bytes >= BYTES_MAX) {
        await new Promise<void>((wake) => {
          this.#wake = wake;
        });
      }
      this.#count++;
      this.#bytes += bytes;
    });
    return this.#lastTurn;
  }

  giveBack(bytes: number): void {
    this.#count--;
    this.#bytes -= bytes;
    this.#wake();
  }
}
