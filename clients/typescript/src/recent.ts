/** The newest entries by their IDs: at least half of `weightMax`, and at most all of it. */
export class Recent<Value> {
  #young = new Map<string, Value>();
  #old = new Map<string, Value>();
  #youngWeight = 0;

  constructor(readonly weightMax: number) {}

  get(id: string): Value | undefined {
    return this.#young.get(id) ?? this.#old.get(id);
  }

  set(id: string, value: Value, weight = 1): void {
    if (this.#youngWeight >= this.weightMax / 2) {
      [this.#old, this.#young, this.#youngWeight] = [this.#young, new Map(), 0];
    }
    this.#young.set(id, value);
    this.#youngWeight += weight;
  }
}
