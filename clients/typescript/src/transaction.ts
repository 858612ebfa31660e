const HEADER_SIZE = 10;
const ID_SIZE = 40;
const PARENTS_MAX = 64;
export const SIZE_MAX = 65_536;
const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

interface Host {
  process?: { getBuiltinModule?(name: string): { hash?(algorithm: string, bytes: Uint8Array): string } | undefined };
}

/** WebCrypto sends each hash to another thread and back, which costs more than all else that is done for a payment. */
const nodeCrypto = (globalThis as Host).process?.getBuiltinModule?.("node:crypto");

export type Bytes = Uint8Array<ArrayBuffer>;

/** The bytes that nodes relay. The same bytes are the same transaction, however often they are sent. */
export class Transaction {
  /** For bytes whose ID a node has given. Otherwise use `wrap` or `parse`. */
  constructor(
    readonly raw: Bytes,
    readonly id: string,
  ) {}

  /** Stamps a payload with the time, or with its latest parent's stamp if that is later. */
  static async wrap(payload: Uint8Array, parents: readonly string[], nowMs: number): Promise<Transaction> {
    return Transaction.parse(envelope(payload, parents, nowMs));
  }

  /** Takes up a transaction whose `raw` was saved. It keeps a copy. */
  static async parse(saved: Uint8Array): Promise<Transaction> {
    const raw = new Uint8Array(saved);
    if (raw.length > SIZE_MAX)
      throw new RangeError(`the transaction has ${raw.length} bytes, and the limit is ${SIZE_MAX}`);
    if (raw.length < payloadAt(raw)) throw new RangeError("the transaction ends before its payload begins");
    const hash = nodeCrypto?.hash?.("sha256", raw) ?? hex(new Uint8Array(await crypto.subtle.digest("SHA-256", raw)));
    return new Transaction(raw, hex(raw.subarray(1, 9)) + hash);
  }

  get createdMs(): number {
    return stampOf(this.id);
  }

  get parents(): string[] {
    return hex(this.raw.subarray(HEADER_SIZE, payloadAt(this.raw))).match(/.{80}/g) ?? [];
  }

  get payload(): Bytes {
    return this.raw.subarray(payloadAt(this.raw));
  }
}

export function envelope(payload: Uint8Array, parents: readonly string[], nowMs: number): Bytes {
  if (!ArrayBuffer.isView(payload)) throw new TypeError("the payload must be a Uint8Array");
  if (!Array.isArray(parents) || parents.length > PARENTS_MAX || !parents.every((id) => /^[0-9a-f]{80}$/.test(id))) {
    throw new RangeError(`the parents must be an array of at most ${PARENTS_MAX} IDs of 80 lower-case hex digits`);
  }
  const createdMs = Math.max(Math.floor(nowMs), ...parents.map(stampOf));
  const head = `01${createdMs.toString(16).padStart(16, "0")}${HEX[parents.length]}${parents.join("")}`;
  const bytes = Uint8Array.from(head.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
  return concat([bytes, new Uint8Array(payload.buffer, payload.byteOffset, payload.byteLength)]);
}

export function concat(parts: readonly Uint8Array[]): Bytes {
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

function payloadAt(raw: Bytes): number {
  return HEADER_SIZE + ID_SIZE * (raw[HEADER_SIZE - 1] ?? 0);
}

function stampOf(id: string): number {
  return Number.parseInt(id.slice(0, 16), 16);
}

function hex(bytes: Uint8Array): string {
  let text = "";
  for (const byte of bytes) text += HEX[byte];
  return text;
}
