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

export interface Socket extends AsyncIterable<Uint8Array> {
  readonly writableLength: number;
  write(bytes: Uint8Array): void;
  destroy(error?: Error): void;
  setNoDelay(): this;
  unref(): void;
  on(event: "drain", listener: () => void): this;
}

/** What `setInterval` gives wherever there are sockets. */
export interface Timer {
  ref(): void;
  unref(): void;
  close(): void;
}

interface Http {
  get(
    url: string,
    options: { headers: Record<string, string>; agent: false; timeout: number },
  ): {
    on(event: "socket", listener: (socket: Socket) => void): void;
    on(event: "upgrade", listener: (response: unknown, socket: Socket) => void): void;
    on(event: "response" | "timeout" | "error", listener: (cause: unknown) => void): void;
    destroy(): void;
  };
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
  "node:http": Http;
  "node:https": Http;
  "node:timers": { setImmediate: (callback: () => void) => void };
}

/** Undefined in a browser. */
export function builtin<Name extends keyof Builtins>(name: Name): Builtins[Name] | undefined {
  const { process } = globalThis as { process?: { getBuiltinModule?: (name: string) => unknown } };
  return process?.getBuiltinModule?.(name) as Builtins[Name] | undefined;
}
