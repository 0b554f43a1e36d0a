/** What Node.js and its likes offer beyond a browser. Nothing is imported, so a bundler has nothing to resolve. */

declare const keyObject: unique symbol;
export interface KeyObject {
  readonly [keyObject]: true;
}

interface JwkImport {
  format: "jwk";
  key: { kty: "OKP"; crv: "Ed25519"; x: string; d?: string };
}

interface NodeBuffer extends Uint8Array {
  toString(encoding?: "hex" | "base64url"): string;
  write(text: string, offset: number, encoding: "hex"): number;
}

/** The parts of each built-in module that the client uses. */
export interface Builtins {
  "node:buffer": { Buffer: { from(buffer: ArrayBufferLike, offset?: number, length?: number): NodeBuffer } };
  "node:crypto": {
    hash?: (algorithm: "sha256", bytes: Uint8Array) => string;
    createPublicKey(key: JwkImport): KeyObject;
    createPrivateKey(key: JwkImport): KeyObject;
    sign(algorithm: null, bytes: Uint8Array, key: KeyObject): Uint8Array;
    verify(algorithm: null, bytes: Uint8Array, key: KeyObject, signature: Uint8Array): boolean;
  };
}

/** Undefined in a browser. */
export function builtin<Name extends keyof Builtins>(name: Name): Builtins[Name] | undefined {
  const { process } = globalThis as { process?: { getBuiltinModule?: (name: string) => unknown } };
  return process?.getBuiltinModule?.(name) as Builtins[Name] | undefined;
}
