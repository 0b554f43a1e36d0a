/** Each format is described once, as a codec that checks its JSON form, and reads and writes its Borsh form. */

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { check, InvalidError } from "./errors.js";

export interface Codec<T> {
  /** Returns a copy of `json`, or throws `InvalidError` if it has any other shape. */
  read(json: unknown): T;
  write(value: T, out: number[]): void;
  /** Reads the Borsh form, and gives what `read` gives for the JSON form. */
  take(input: Input): T;
}

/** Borsh bytes, read from the front. Reading past their end throws `InvalidError`. */
export class Input {
  #at = 0;

  constructor(private readonly all: Uint8Array) {}

  get left(): number {
    return this.all.length - this.#at;
  }

  /** A view, not a copy. */
  bytes(length: number): Uint8Array {
    check(length <= this.left, "the bytes end too soon");
    return this.all.subarray(this.#at, (this.#at += length));
  }

  /** Exact up to 2^53. */
  integer(length: number): number {
    check(length <= this.left, "the bytes end too soon");
    let value = 0;
    for (let place = length - 1; place >= 0; place--) value = value * 256 + (this.all[this.#at + place] ?? 0);
    this.#at += length;
    return value;
  }

  /** Skips the mark of a longer layout, if that comes next. */
  skipMark(): boolean {
    const isMarked = MARK.every((byte, place) => this.all[this.#at + place] === byte);
    if (isMarked) this.#at += MARK.length;
    return isMarked;
  }
}

const MARK = Array<number>(8).fill(0xff);

export type Value<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Struct<F extends Fields> = { [K in keyof F]: Value<F[K]> };
type Variant<V extends Record<string, Codec<unknown> | null>> = {
  [K in keyof V]: V[K] extends null ? K : { [Name in K]: Value<V[K]> };
}[keyof V];

export function encode<T>(codec: Codec<T>, value: T): Uint8Array {
  const out: number[] = [];
  codec.write(value, out);
  return Uint8Array.from(out);
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = codec.take(input);
  check(input.left === 0, "bytes are left over");
  return value;
}

/**
 * `JSON.parse`, except that an integer which a double cannot hold becomes a string of its digits, and that a byte-order
 * mark is skipped.
 */
export function parseJson(marked: string): unknown {
  const text = marked.replace(/^\uFEFF/, "");
  const quoteLarge = (token: string) => (/^\d+$/.test(token) && !Number.isSafeInteger(+token) ? `"${token}"` : token);
  try {
    return JSON.parse(
      /[:,[]\s*\d{16}/.test(text) ? text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"?|[\d.eE+-]+/g, quoteLarge) : text,
    );
  } catch {
    throw new InvalidError("not JSON");
  }
}

export function isObject(json: unknown): json is Record<string, unknown> {
  return typeof json === "object" && json !== null && !Array.isArray(json);
}

function writeInteger(value: bigint, bytes: number, out: number[]) {
  for (let place = 0; place < bytes; place++, value >>= 8n) out.push(Number(value & 255n));
}

function writeBytes(bytes: Uint8Array, out: number[]) {
  for (const byte of bytes) out.push(byte);
}

function integer(bytes: number, max: number): Codec<number> {
  return {
    read(json) {
      check(typeof json === "number" && Number.isInteger(json) && json >= 0 && json <= max, `expected 0 to ${max}`);
      return json;
    },
    write: (value, out) => writeInteger(BigInt(value), bytes, out),
    take(input) {
      const value = input.integer(bytes);
      check(value <= max, "an integer is too large");
      return value;
    },
  };
}

export const u32 = integer(4, 0xffff_ffff);
/** A `u64` that counts slots, entries or blocks, and so fits a double. */
export const u64 = integer(8, Number.MAX_SAFE_INTEGER);

/** A `u64` that may use all its bits: money, or a nonce. */
export const amount: Codec<bigint> = {
  read(json) {
    const exact = typeof json === "bigint" || (typeof json === "string" && /^\d{1,20}$/.test(json));
    const value = BigInt(exact ? json : u64.read(json));
    check(value >= 0n && value < 1n << 64n, "expected an unsigned 64-bit integer");
    return value;
  },
  write: (value, out) => writeInteger(value, 8, out),
  take: (input) => BigInt(input.integer(4)) + (BigInt(input.integer(4)) << 32n),
};

export const bool: Codec<boolean> = {
  read(json) {
    check(typeof json === "boolean", "expected true or false");
    return json;
  },
  write: (value, out) => out.push(value ? 1 : 0),
  take: (input) => bool.read([false, true][input.integer(1)]),
};

/** Bytes that stay bytes. In JSON they are hex. */
export const raw: Codec<Uint8Array> = {
  read: (json) => hexToBytes(hex.read(json)),
  write(bytes, out) {
    u32.write(bytes.length, out);
    writeBytes(bytes, out);
  },
  take: (input) => input.bytes(input.integer(4)),
};

function sized(
  read: (json: unknown) => string,
  toBytes: (value: string) => Uint8Array,
  fromBytes: (bytes: Uint8Array) => string,
): Codec<string> {
  return { read, write: (value, out) => raw.write(toBytes(value), out), take: (input) => fromBytes(raw.take(input)) };
}

function fromUtf8(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new InvalidError("a text is not UTF-8");
  }
}

export const text = sized(
  (json) => {
    check(typeof json === "string", "expected a string");
    return json;
  },
  utf8ToBytes,
  fromUtf8,
);

export const hex = sized(
  (json) => {
    check(typeof json === "string" && json.length % 2 === 0 && !/[^0-9a-f]/.test(json), "expected lower-case hex");
    return json;
  },
  hexToBytes,
  bytesToHex,
);

function fixedHex(bytes: number): Codec<string> {
  return {
    read(json) {
      const value = hex.read(json);
      check(value.length === 2 * bytes, `expected ${bytes} bytes`);
      return value;
    },
    write: (value, out) => writeBytes(hexToBytes(value), out),
    take: (input) => bytesToHex(input.bytes(bytes)),
  };
}

export const bytes32 = fixedHex(32);
export const bytes64 = fixedHex(64);

/** Hex as a caller may type it, in either case and with or without `0x`, in the form that the codecs read. */
export function plainHex(typed: string): string {
  return text.read(typed).replace(/^0x/, "").toLowerCase();
}

/** A field that JSON may leave out. */
export function defaulted<T>(codec: Codec<T>, fallback: T): Codec<T> {
  return { ...codec, read: (json) => (json === undefined ? fallback : codec.read(json)) };
}

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    read(json) {
      check(Array.isArray(json), "expected an array");
      return json.map((each) => item.read(each));
    },
    write(values, out) {
      u32.write(values.length, out);
      for (const value of values) item.write(value, out);
    },
    take(input) {
      const length = input.integer(4);
      check(length <= input.left, "the bytes end too soon");
      const values: T[] = [];
      while (values.length < length) values.push(item.take(input));
      return values;
    },
  };
}

export function option<T>(some: Codec<T>): Codec<T | null> {
  return {
    read: (json) => (json === null || json === undefined ? null : some.read(json)),
    write(value, out) {
      bool.write(value !== null, out);
      if (value !== null) some.write(value, out);
    },
    take: (input) => (bool.take(input) ? some.take(input) : null),
  };
}

export function pair<A, B>(first: Codec<A>, second: Codec<B>): Codec<[A, B]> {
  return {
    read(json) {
      check(Array.isArray(json) && json.length === 2, "expected a pair");
      return [first.read(json[0]), second.read(json[1])];
    },
    write([a, b], out) {
      first.write(a, out);
      second.write(b, out);
    },
    take: (input) => [first.take(input), second.take(input)],
  };
}

/** Fields in encoding order. With `others` set to `ignore`, fields that are not listed are dropped and not refused. */
export function struct<F extends Fields>(fields: F, others: "refuse" | "ignore" = "refuse"): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  return {
    read(json) {
      check(isObject(json), "expected an object");
      const unknown = others === "refuse" ? Object.keys(json).find((name) => !Object.hasOwn(fields, name)) : undefined;
      if (unknown !== undefined) throw new InvalidError(`unknown field ${JSON.stringify(unknown.slice(0, 64))}`);
      const readField = ([name, codec]: [string, Codec<unknown>]) => {
        try {
          return [name, codec.read(json[name])];
        } catch (error) {
          throw error instanceof InvalidError ? new InvalidError(`${name}: ${error.message}`) : error;
        }
      };
      return Object.fromEntries(entries.map(readField)) as Struct<F>;
    },
    write(value, out) {
      for (const [name, codec] of entries) codec.write(value[name], out);
    },
    take(input) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of entries) value[name] = codec.take(input);
      return value as Struct<F>;
    },
  };
}

/** A structure that has the fields `added` too since version 5 of the rules. `write` and `take` tell the two layouts apart. */
export function extended<F extends Fields, A extends Fields>(
  fields: F,
  added: A,
  write: (value: Struct<F> & Partial<Struct<A>>, out: number[]) => void,
  take: (input: Input) => Struct<F> & Partial<Struct<A>>,
): Codec<Struct<F> & Partial<Struct<A>>> {
  return {
    read(json) {
      const present = Object.entries(added).filter(([name]) => isObject(json) && Object.hasOwn(json, name));
      return struct({ ...fields, ...Object.fromEntries(present) }).read(json) as Struct<F> & Partial<Struct<A>>;
    },
    write,
    take,
  };
}

/** An extended structure whose longer layout has eight bytes 0xff in front, and its one added field at the end. */
export function marked<F extends Fields, A extends Fields>(fields: F, added: A) {
  const [short, long] = [struct(fields), struct({ ...fields, ...added })];
  return extended(
    fields,
    added,
    (value, out) => {
      if (!Object.keys(added).some((name) => name in value)) return short.write(value, out);
      out.push(...MARK);
      long.write(value as Value<typeof long>, out);
    },
    (input) => (input.skipMark() ? long : short).take(input) as Struct<F> & Partial<Struct<A>>,
  );
}

/** Variants in encoding order; null stands for one with no contents. */
export function variants<V extends Record<string, Codec<unknown> | null>>(all: V): Codec<Variant<V>> {
  const names = Object.keys(all);
  const split = (value: unknown): [string, unknown] => {
    const [only, extra] = isObject(value) ? Object.entries(value) : [];
    const [name, contents] = only && !extra ? only : [value, undefined];
    const known = typeof name === "string" && names.includes(name) && (all[name] === null) === (name === value);
    check(known, `expected one of ${names.join(", ")}`);
    return [name, contents];
  };
  return {
    read(json) {
      const [name, contents] = split(json);
      const codec = all[name];
      return (codec ? { [name]: codec.read(contents) } : name) as Variant<V>;
    },
    write(value, out) {
      const [name, contents] = split(value);
      out.push(names.indexOf(name));
      all[name]?.write(contents, out);
    },
    take(input) {
      const name = names[input.integer(1)];
      check(name !== undefined, "a variant is not known");
      const codec = all[name];
      return (codec ? { [name]: codec.take(input) } : name) as Variant<V>;
    },
  };
}
