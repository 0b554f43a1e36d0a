/** Ed25519 under the rules of ZIP-215. The platform's own code does the work wherever it gives the same result. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";

import { builtin, type KeyObject } from "./platform.js";
import { Recent } from "./recent.js";

const [native, buffers] = [builtin("node:crypto"), builtin("node:buffer")];
const publicKeys = new Recent<string, KeyObject>(1024);

function base64url(bytes: Uint8Array): string {
  return buffers?.Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("base64url") ?? "";
}

/** Node.js reads this form ten times as fast as DER. */
function jwk(key: Uint8Array, seed?: Uint8Array) {
  const secret = seed && { d: base64url(seed) };
  return { format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: base64url(key), ...secret } } as const;
}

/** A platform may lack the curve, or turn a key away. */
function attempt<T>(call: () => T): T | undefined {
  try {
    return call();
  } catch {
    return undefined;
  }
}

/**
 * Platforms check the equation without the cofactor, which implies the one with it. So all that they can accept beyond
 * ZIP-215 is a scalar that is not reduced, as some do.
 */
function platformAccepts(key: string, signature: Uint8Array, bytes: Uint8Array): boolean {
  if (!native || signature.length !== 64 || bytesToNumberLE(signature.subarray(32)) >= ed25519.Point.Fn.ORDER)
    return false;
  const imported = publicKeys.get(key) ?? native.createPublicKey(jwk(hexToBytes(key)));
  publicKeys.set(key, imported);
  return native.verify(null, bytes, imported, signature);
}

/** A platform refuses some signatures that nodes accept, so its refusal is never the verdict. */
export function isSignedBy(key: string, signature: string, bytes: Uint8Array): boolean {
  const raw = hexToBytes(signature);
  if (attempt(() => platformAccepts(key, raw, bytes))) return true;
  return ed25519.verify(raw, bytes, hexToBytes(key), { zip215: true });
}

/** `key` is the public key of `seed`. Signing is deterministic, so either code gives the same bytes. */
export function signer(seed: Uint8Array, key: Uint8Array): (bytes: Uint8Array) => Uint8Array {
  const secret = attempt(() => native?.createPrivateKey(jwk(key, seed)));
  if (native && secret) return (bytes) => new Uint8Array(native.sign(null, bytes, secret));
  return (bytes) => ed25519.sign(bytes, seed);
}
