import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { bytes32, type Codec, encode, parseJson, struct, u32 } from "./codec.js";
import { check } from "./errors.js";

export type Purpose = "transaction" | "header" | "receipt" | "checkpoint" | "epoch" | "block";

export function hash(bytes: Uint8Array): string {
  return bytesToHex(sha256(bytes));
}

export function tagged<T>(tag: string, codec: Codec<T>, value: T): string {
  return hash(concatBytes(utf8ToBytes(`tidewater/1/${tag}\0`), encode(codec, value)));
}

export function signedBytes(purpose: Purpose, chain: string, message: Uint8Array): Uint8Array {
  const namespace = concatBytes(utf8ToBytes(`tidewater/1/${purpose}`), hexToBytes(chain));
  return concatBytes(Uint8Array.of(namespace.length), namespace, message);
}

export function isSignedBy(key: string, signature: string, bytes: Uint8Array): boolean {
  return ed25519.verify(hexToBytes(signature), bytes, hexToBytes(key), { zip215: true });
}

const KeyFile = struct({ version: u32, public: bytes32, seed: bytes32 });

/** A secret Ed25519 key. Printing or serialising it shows the public half only. */
export class Key {
  readonly public: string;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    check(seed.length === 32, "a seed is 32 bytes");
    this.#seed = Uint8Array.from(seed);
    this.public = bytesToHex(ed25519.getPublicKey(seed));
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
    return ed25519.sign(signedBytes(purpose, chain, message), this.#seed);
  }
}
