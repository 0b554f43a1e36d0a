import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { bytes32, type Codec, encode, parseJson, struct, u32 } from "./codec.js";
import { type Signer, signer } from "./ed25519.js";
import { check } from "./errors.js";
import { builtin } from "./platform.js";

export { isSignedBy } from "./ed25519.js";

export type Purpose = "transaction" | "header" | "receipt" | "checkpoint" | "epoch" | "block" | "ledger";

const [nativeHash, buffers] = [builtin("node:crypto")?.hash, builtin("node:buffer")];
const pair = buffers?.Buffer.from(new ArrayBuffer(64));
/** A busy sender signs under the same prefix again and again. */
let last: { purpose: Purpose; chain: string; prefix: Uint8Array } | undefined;

/** The two points of small order whose `y`, 0 or 1, can also be written with the field's prime added. */
const UNREDUCED = ["ed", "ee"].map((first) => `${first}${"ff".repeat(30)}7f`);
/** Every encoding of a key of small order, for which anyone can sign. The last bit is the sign of `x`, and may be either. */
export const WEAK_KEYS: ReadonlySet<string> = new Set(
  [...ED25519_TORSION_SUBGROUP, ...UNREDUCED].flatMap((key) => [
    key,
    key.slice(0, 62) + (parseInt(key.slice(62), 16) ^ 0x80).toString(16).padStart(2, "0"),
  ]),
);

export function toHex(bytes: Uint8Array): string {
  return buffers?.Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("hex") ?? bytesToHex(bytes);
}

export function hash(bytes: Uint8Array): string {
  return nativeHash ? nativeHash("sha256", bytes) : bytesToHex(sha256(bytes));
}

/** The hash of two hashes. */
export function hashPair(left: string, right: string): string {
  const both = left + right;
  // The platform's decoder stops in silence at a wrong digit, or when its buffer is full.
  return hash(both.length === 128 && pair?.write(both, 0, "hex") === 64 ? pair : hexToBytes(both));
}

export function tagged<T>(tag: string, codec: Codec<T>, value: T): string {
  return hash(concatBytes(utf8ToBytes(`tidewater/1/${tag}\0`), encode(codec, value)));
}

export function signedBytes(purpose: Purpose, chain: string, message: Uint8Array): Uint8Array {
  if (last?.purpose !== purpose || last.chain !== chain) {
    const namespace = concatBytes(utf8ToBytes(`tidewater/1/${purpose}`), hexToBytes(chain));
    last = { purpose, chain, prefix: concatBytes(Uint8Array.of(namespace.length), namespace) };
  }
  return buffers?.Buffer.concat([last.prefix, message]) ?? concatBytes(last.prefix, message);
}

const KeyFile = struct({ version: u32, public: bytes32, seed: bytes32 });

/** A secret Ed25519 key. Printing or serialising it shows the public half only. */
export class Key {
  readonly public: string;
  readonly #seed: Uint8Array;
  readonly #signer: Signer;

  constructor(seed: Uint8Array) {
    check(seed.length === 32, "a seed is 32 bytes");
    this.#seed = Uint8Array.from(seed);
    const key = ed25519.getPublicKey(seed);
    this.public = bytesToHex(key);
    this.#signer = signer(this.#seed, key);
  }

  static generate(): Key {
    return new Key(ed25519.utils.randomSecretKey());
  }

  /** Reads the text of a file that `tidewater key new` or `toKeyFile` made. */
  static fromKeyFile(text: string): Key {
    const file = KeyFile.read(parseJson(text));
    check(file.version === 1, `key file version ${file.version} is not known`);
    const key = new Key(hexToBytes(file.seed));
    check(key.public === file.public, "the key file's public key does not belong to its seed");
    return key;
  }

  /** The text holds the secret: write it with mode 0600. */
  toKeyFile(): string {
    return `${JSON.stringify({ version: 1, public: this.public, seed: bytesToHex(this.#seed) })}\n`;
  }

  sign(purpose: Purpose, chain: string, message: Uint8Array): Uint8Array {
    return this.#signer.now(signedBytes(purpose, chain, message));
  }

  /** The same, on another thread where the platform has one. */
  signAside(purpose: Purpose, chain: string, message: Uint8Array): Promise<Uint8Array> {
    return this.#signer.aside(signedBytes(purpose, chain, message));
  }
}
