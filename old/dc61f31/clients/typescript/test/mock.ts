/** A chain whose keys the test holds, and nodes that serve any branch of it. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type IncomingMessage, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type Evidence,
  Key,
  type Level,
  NodeError,
  signTransaction,
  type Transaction,
  Verifier,
} from "@tidewater/client";
import { ownHost, vectorText } from "@tidewater/testing";

import { bool, encode, option, struct, u32 } from "#internal/codec";
import { tagged } from "#internal/crypto";
import { type Backing, type Certificate, Page, type Signatures, type SignedHeader } from "#internal/formats";
import { endOf, fragmentId, headerHash } from "#internal/fragment";
import { merkleRoot } from "#internal/merkle";

export const keyOf = (id: number) => new Key(new Uint8Array(32).fill(id));
const template = JSON.parse(vectorText("genesis")) as { gateways: { id: number }[] };
const gateways = template.gateways.slice(0, 8).map((member) => ({ ...member, key: keyOf(member.id).public }));
export const genesis = JSON.stringify({ ...template, version: 3, time_ms: Date.now(), lookahead_slots: 60, gateways });
export const user = keyOf(99);
const verifier = new Verifier(genesis);
export const { chain } = verifier;
const certificates = new Map<string, Certificate>();

export function transaction(payload: string, expiry = 20): Transaction {
  return signTransaction(chain, user, 0n, expiry, utf8ToBytes(payload));
}

/** Signs as the ledger of the shared vectors, which is that of these mocks too. */
export function ledgerSignatures(purpose: "epoch" | "block", forChain: string, hash: string): Signatures {
  const seedOf = (number: number) =>
    tagged("test key", struct({ isReplica: bool, number: u32 }), { isReplica: true, number });
  return [0, 1].map((n) => [n, bytesToHex(new Key(hexToBytes(seedOf(n))).sign(purpose, forChain, hexToBytes(hash)))]);
}

export function signHeader(header: SignedHeader["header"]): SignedHeader {
  const leader = keyOf(verifier.duty(header.slot).leader.id);
  return { header, signature: bytesToHex(leader.sign("header", chain, fragmentId(header))) };
}

/** One log, in slot 1 unless told otherwise, of one or two transactions a fragment, with its first `final` entries final. */
export class Branch {
  final = 0;
  /** The empty fragments since the last entry. */
  #empty: SignedHeader[] = [];
  #tip?: SignedHeader;
  #slot = 1;
  #entries: { fragment: SignedHeader; transaction: Transaction; all: Transaction[]; empty: SignedHeader[] }[] = [];

  /** Each letter is an entry with that payload. `(ab)` is one fragment, a dot an empty one, and `|` the next slot. */
  constructor(letters = "") {
    this.grow(letters);
  }

  get saved(): number {
    return this.#entries.length;
  }

  get tip(): SignedHeader["header"] {
    return this.#tip?.header ?? assert.fail("the branch is empty");
  }

  grow(letters: string) {
    for (const [token] of letters.matchAll(/\(..\)|./g)) {
      if (token === "|") this.#slot++;
      else
        this.#add(
          Array.from(token.replace(/[().]/g, ""), (letter) => transaction(letter)),
          this.#slot,
        );
    }
  }

  append(transaction?: Transaction, slot = 1): number {
    return this.#add(transaction ? [transaction] : [], slot);
  }

  #add(all: Transaction[], slot: number): number {
    const tip = this.#tip?.header;
    const ids = all.map(({ id }) => id);
    const place = tip?.slot === slot ? { sequence: tip.sequence + 1, opening: null } : { sequence: 0, opening: chain };
    const link = tip ? { first_index: endOf(tip), parent: headerHash(tip) } : { first_index: 0, parent: chain };
    const header = { slot, count: ids.length, entries_root: merkleRoot(ids), closing: false, ...place, ...link };
    this.#tip = signHeader(header);
    for (const transaction of all) this.#entries.push({ fragment: this.#tip, transaction, all, empty: this.#empty });
    this.#empty = all.length > 0 ? [] : [...this.#empty, this.#tip];
    return header.first_index;
  }

  certificate(kind: Certificate["kind"], fragment: SignedHeader): Certificate {
    const signers = verifier
      .duty(fragment.header.slot)
      .witnesses.map(({ id }) => id)
      .sort()
      .slice(0, kind === "receipt" ? 5 : 6);
    const sign = (id: number): [number, string] => [
      id,
      bytesToHex(keyOf(id).sign(kind, chain, fragmentId(fragment.header))),
    ];
    const name = `${kind} ${fragment.signature}`;
    const certificate = certificates.get(name) ?? { kind, header: fragment, signatures: signers.map(sign) };
    certificates.set(name, certificate);
    return certificate;
  }

  /** A checkpoint on its last fragment. */
  checkpoint(): Certificate {
    return this.certificate("checkpoint", this.#tip ?? assert.fail("the branch is empty"));
  }

  /** The checkpoint at which its final log ends, if it has one. */
  finalCheckpoint(): Certificate | undefined {
    const last = this.#entries[this.final - 1];
    return last && (this.final === this.saved ? this.checkpoint() : this.certificate("checkpoint", last.fragment));
  }

  promise(index: number, level: Level): Evidence | null {
    const entry = this.#entries[index];
    if (!entry || (level === "final" && index >= this.final)) return null;
    const certificate = this.certificate(level === "final" ? "checkpoint" : "receipt", entry.fragment);
    const backing: Backing = { certificate: { links: [], certificate } };
    const path = entry.all.filter((other) => other !== entry.transaction).map(({ id }) => id);
    return { id: entry.transaction.id, index, fragment: entry.fragment, path, backing };
  }

  page(index: number, level: Level, linked = false): Page | null {
    const [promise, entry] = [this.promise(index, level), this.#entries[index]];
    if (!promise || !entry) return null;
    return {
      fragments: [
        ...(linked && level !== "final" ? entry.empty : []).map((fragment) => ({ fragment, transactions: [] })),
        { fragment: entry.fragment, transactions: entry.all.map(({ bytes }) => bytes) },
      ],
      backing: promise.backing,
    };
  }
}

export interface Params {
  index: number;
  level: Level;
  transaction: string;
  linked?: boolean;
  height?: number;
  number?: number;
}
export type Methods = Record<string, (params: Params) => unknown>;

export function refuse(reason: string, retryAfterMs: number | null): never {
  throw new NodeError(reason, reason, retryAfterMs);
}

export function statusAt(slot: number) {
  return {
    name: "mock",
    chain,
    ready: true,
    slot,
    clock_slot: slot,
    leader: null,
    witnesses: [],
    saved: 0,
    final: 0,
    settled: 0,
  };
}

/** The reads of an honest node that holds whichever branch `current` returns. */
export function reads(current: () => Branch): Methods {
  return {
    tw_status: () => statusAt(1),
    tw_lengths: () => ({ saved: current().saved, final: current().final, settled: 0 }),
    tw_promise: ({ index, level }) => current().promise(index, level),
    tw_read: ({ index, level, linked }) => current().page(index, level, linked),
    tw_outcome: () => ({ checkpoint: current().finalCheckpoint() ?? refuse("unknown", 0) }),
  };
}

/** The status and body of the answer. `GET /log` is a call of `tw_read`, and a method refuses by throwing `NodeError`. */
export async function answer(methods: Methods, request: IncomingMessage): Promise<[number, Uint8Array]> {
  const query = Object.fromEntries(new URLSearchParams(request.url?.split("?")[1]));
  const read = { method: "tw_read", params: { ...query, index: Number(query.index), linked: query.linked === "true" } };
  const call = request.method === "GET" ? read : await json(request).catch(() => undefined);
  if (!call) return [200, new Uint8Array()];
  const { method, params } = call as { method: string; params: Params };
  try {
    const result = await (methods[method] ?? assert.fail(`unexpected call of ${method}`))(params);
    return [200, call === read ? encode(option(Page), result as Page | null) : utf8ToBytes(JSON.stringify({ result }))];
  } catch (thrown) {
    if (!(thrown instanceof NodeError)) throw thrown;
    const error = {
      code: 1,
      message: thrown.message,
      data: { cause: thrown.reason, retry_after_ms: thrown.retryAfterMs },
    };
    return [call === read ? 503 : 200, utf8ToBytes(JSON.stringify({ error }))];
  }
}

/** Serves the methods on loopback until the test ends, and returns the URL. */
export function serve(context: TestContext, methods: Methods): Promise<string> {
  const server = createServer((request, response) => {
    void answer(methods, request).then(([status, body]) => response.writeHead(status).end(body));
  });
  return listen(context, server);
}

export async function listen(context: TestContext, server: Server): Promise<string> {
  const host = ownHost();
  await once(server.listen(0, host), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://${host}:${(server.address() as AddressInfo).port}`;
}

/** Mocks the timers. The function that it gives runs a call to its end, in steps of `stepMs`. */
export function mockTime(context: TestContext, stepMs: number) {
  let now = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => now);
  return async (call: Promise<unknown>) => {
    const [began, state] = [now, { end: "" }];
    void call.then(
      () => (state.end = "ok"),
      () => (state.end = "failed"),
    );
    for (await setImmediate(); !state.end; await setImmediate()) {
      now += stepMs;
      context.mock.timers.tick(stepMs);
    }
    return { end: state.end, ms: now - began };
  };
}
