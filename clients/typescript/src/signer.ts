/** A payer's key, and what it signs on a network that has an owner. Ed25519 is the platform's, through WebCrypto. */

import { type Bytes, concat, envelope, fromHex, PAYER_SIZE, SIZE_MAX, TAIL_SIZE, WITH_VOUCHER } from "./transaction.js";

/** 32 bytes, or the text that `tidewire key new` prints or saves. */
export type Key = Uint8Array | string;

/** What comes before an Ed25519 secret in PKCS #8 (RFC 8410), since WebCrypto imports no bare one. */
const PKCS8_HEAD = fromHex("302e020100300506032b657004220420");
const encoder = new TextEncoder();

/** Signs for one network, whatever a sponsor says. */
export class Signer {
  readonly #key: CryptoKey;

  private constructor(
    key: CryptoKey,
    readonly publicKey: Bytes,
    readonly networkId: Bytes,
  ) {
    this.#key = key;
  }

  /** `secret` is 32 random bytes, or the text of a file from `tidewire key new`. `owner` is the owner's public key. */
  static async create(secret: Key, { owner, network = "kestrel" }: { owner: Key; network?: string }): Promise<Signer> {
    const wrapped = concat([PKCS8_HEAD, asKey(secret, "the secret key", "tidewire-secret-")]);
    const key = await crypto.subtle.importKey("pkcs8", wrapped, "Ed25519", true, ["sign"]);
    const { x = "" } = await crypto.subtle.exportKey("jwk", key);
    const publicKey = Uint8Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));
    const id = await crypto.subtle.digest(
      "SHA-256",
      concat([asKey(owner, "the owner's key"), encoder.encode(network)]),
    );
    return new Signer(key, publicKey, new Uint8Array(id));
  }

  /** A payment that lacks only its endorsement, stamped with the time or with its latest parent's stamp. */
  async draft(terms: Uint8Array, parents: readonly string[], nowMs: number): Promise<Bytes> {
    const plain = envelope(terms, parents, nowMs);
    const size = plain.length + PAYER_SIZE + TAIL_SIZE;
    if (size > SIZE_MAX) throw new RangeError(`the transaction would have ${size} bytes, and the limit is ${SIZE_MAX}`);
    const signed = concat([Uint8Array.of(WITH_VOUCHER), plain.subarray(1), this.publicKey]);
    return concat([signed, await this.#sign("tidewire payment 1", [signed])]);
  }

  /** The payer's word that it wants the sponsor with this key to endorse the drafts in that body. */
  signRequest(sponsor: Uint8Array, body: Uint8Array): Promise<Bytes> {
    return this.#sign("tidewire request 1", [sponsor, body]);
  }

  async #sign(context: string, parts: Uint8Array[]): Promise<Bytes> {
    const message = concat([encoder.encode(`${context}\0`), this.networkId, ...parts]);
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.#key, message));
  }
}

/** No error shows it, since it may be a secret. */
function asKey(key: Key, what: string, label = ""): Uint8Array {
  const digits = typeof key === "string" && key.trim().match(new RegExp(`^${label}([0-9a-fA-F]{64})$`))?.[1];
  if (digits) return fromHex(digits);
  if (key instanceof Uint8Array && key.length === 32) return key;
  throw new RangeError(`${what} must be 32 bytes, or ${label && `\`${label}\` and `}64 hex digits`);
}
