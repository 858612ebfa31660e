const HEADER_SIZE = 10;
const ID_SIZE = 40;
const PARENTS_MAX = 64;
export const SIZE_MAX = 65_536;
/** The version on a network that has an owner. After its terms come the payer's key and signature, and the sponsor's tail. */
export const WITH_VOUCHER = 2;
export const [PAYER_SIZE, TAIL_SIZE] = [96, 176];
const DIGITS = Array.from("0123456789abcdef", (it) => it.charCodeAt(0));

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
    return identify(envelope(payload, parents, nowMs));
  }

  /** Takes up a transaction whose `raw` was saved. It keeps a copy. */
  static async parse(saved: Uint8Array): Promise<Transaction> {
    return identify(new Uint8Array(saved));
  }

  get createdMs(): number {
    return stampOf(this.id);
  }

  get parents(): string[] {
    const parents = [];
    for (let at = HEADER_SIZE; at < payloadAt(this.raw); at += ID_SIZE) parents.push(hex(this.raw, at, at + ID_SIZE));
    return parents;
  }

  get payload(): Bytes {
    return this.raw.subarray(payloadAt(this.raw));
  }

  /** On a network that has an owner, what the payer has signed. A revocation, which is no payment, has none. */
  get terms(): Bytes | undefined {
    return isEndorsed(this.raw) ? this.payload.subarray(0, -PAYER_SIZE - TAIL_SIZE) : undefined;
  }

  /** The public key that has signed the terms. */
  get payer(): Bytes | undefined {
    return isEndorsed(this.raw) ? this.raw.subarray(-PAYER_SIZE - TAIL_SIZE).subarray(0, 32) : undefined;
  }
}

/** For bytes that nobody else has. Node.js needs no promise for it. */
export function identify(raw: Bytes): Transaction | Promise<Transaction> {
  if (raw.length > SIZE_MAX)
    throw new RangeError(`the transaction has ${raw.length} bytes, and the limit is ${SIZE_MAX}`);
  if (raw.length < payloadAt(raw)) throw new RangeError("the transaction ends before its payload begins");
  if (nodeCrypto?.hash) return withHash(raw, nodeCrypto.hash("sha256", raw));
  return crypto.subtle.digest("SHA-256", raw).then((it) => withHash(raw, hex(new Uint8Array(it))));
}

function withHash(raw: Bytes, hash: string): Transaction {
  const named = raw[0] === WITH_VOUCHER ? hash.slice(0, 32) + hex(raw, raw.length - 4) + hash.slice(40) : hash;
  return new Transaction(raw, hex(raw, 1, 9) + named);
}

export function envelope(payload: Uint8Array, parents: readonly string[], nowMs: number): Bytes {
  if (!ArrayBuffer.isView(payload)) throw new TypeError("the payload must be a Uint8Array");
  if (!Array.isArray(parents) || parents.length > PARENTS_MAX || !parents.every((id) => /^[0-9a-f]{80}$/.test(id))) {
    throw new RangeError(`the parents must be an array of at most ${PARENTS_MAX} IDs of 80 lower-case hex digits`);
  }
  const raw = new Uint8Array(HEADER_SIZE + ID_SIZE * parents.length + payload.byteLength);
  raw[0] = 1;
  setStamp(raw, Math.max(Math.floor(nowMs), ...parents.map(stampOf)));
  raw[HEADER_SIZE - 1] = parents.length;
  for (const [at, id] of parents.entries()) fromHex(id, raw, HEADER_SIZE + ID_SIZE * at);
  raw.set(new Uint8Array(payload.buffer, payload.byteOffset, payload.byteLength), payloadAt(raw));
  return raw;
}

export function stampIn(raw: Bytes): number {
  let stampMs = 0;
  for (let at = 1; at < 9; at++) stampMs = 256 * stampMs + (raw[at] ?? 0);
  return stampMs;
}

export function setStamp(raw: Bytes, stampMs: number): void {
  for (let [at, rest] = [8, stampMs]; at > 0; at--, rest = Math.floor(rest / 256)) raw[at] = rest % 256;
}

/** Each behind its length. */
export function framed(members: readonly Uint8Array[]): Bytes {
  const whole = new Uint8Array(members.reduce((size, member) => size + 4 + member.length, 0));
  const view = new DataView(whole.buffer);
  let at = 0;
  for (const member of members) {
    view.setUint32(at, member.length);
    whole.set(member, at + 4);
    at += 4 + member.length;
  }
  return whole;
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

function isEndorsed(raw: Bytes): boolean {
  return raw[0] === WITH_VOUCHER && raw.length >= payloadAt(raw) + PAYER_SIZE + TAIL_SIZE;
}

export function stampOf(id: string): number {
  return Number.parseInt(id.slice(0, 16), 16);
}

export function fromHex(text: string, bytes = new Uint8Array(text.length >> 1), start = 0): Bytes {
  // A letter's code has its value, less 9, in its low bits. This is over ten times as fast as `parseInt`.
  const digit = (at: number) => (text.charCodeAt(at) & 15) + 9 * (text.charCodeAt(at) >> 6);
  for (let at = 0; at < text.length >> 1; at++) bytes[start + at] = 16 * digit(2 * at) + digit(2 * at + 1);
  return bytes;
}

/** For an ID or a signature, and nothing long. To add to a string would make an object for each byte. */
export function hex(bytes: Uint8Array, start = 0, end = bytes.length): string {
  const codes = new Array<number>(2 * (end - start));
  for (let at = start; at < end; at++) {
    codes[2 * (at - start)] = DIGITS[(bytes[at] ?? 0) >> 4] ?? 0;
    codes[2 * (at - start) + 1] = DIGITS[(bytes[at] ?? 0) & 15] ?? 0;
  }
  return String.fromCharCode(...codes);
}
