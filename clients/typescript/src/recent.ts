/** The newest entries: at least half of `weightMax`, and at most all of it. */
export class Recent<Key, Value> {
  #young = new Map<Key, Value>();
  #old = new Map<Key, Value>();
  #youngWeight = 0;

  constructor(readonly weightMax: number) {}

  get(key: Key): Value | undefined {
    return this.#young.get(key) ?? this.#old.get(key);
  }

  set(key: Key, value: Value, weight = 1): void {
    if (this.#youngWeight >= this.weightMax / 2) {
      [this.#old, this.#young, this.#youngWeight] = [this.#young, new Map(), 0];
    }
    this.#young.set(key, value);
    this.#youngWeight += weight;
  }
}
