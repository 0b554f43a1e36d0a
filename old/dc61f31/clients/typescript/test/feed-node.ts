/** A chain of version 5 whose keys the test holds, and a node that serves its feed. */

import assert from "node:assert/strict";
import { createServer } from "node:http";
import type { TestContext } from "node:test";

import { bytesToHex } from "@noble/hashes/utils.js";
import { signTransaction, Verifier } from "@tidewater/client";

import { amount, bytes32, encode, hex, pair, struct, u64 } from "#internal/codec";
import { tagged } from "#internal/crypto";
import { compare, type Position, startOf } from "#internal/feed/cursor";
import { FeedPage } from "#internal/feed/reads";
import { Block, type Certificate, type Header, type Page, type SignedBlock } from "#internal/formats";
import { endOf, fragmentId, headerHash } from "#internal/fragment";
import { merkleRoot } from "#internal/merkle";

import { answer, genesis as older, keyOf, ledgerSignatures, listen, type Methods, user } from "./mock.js";

export const genesis = JSON.stringify({ ...(JSON.parse(older) as object), version: 5 });
const verifier = new Verifier(genesis);
const { chain } = verifier;
const Link = pair(bytes32, struct({ number: u64, sender: bytes32, amount, payload: hex }));

export interface Queued {
  block: SignedBlock;
  before: string;
  messages: { number: number; sender: string; amount: number; payload: string }[];
}

export interface Twists {
  page?: (page: FeedPage) => unknown;
  messages?: (queued: Queued) => unknown;
}

export class FeedChain {
  readonly #log: Page["fragments"] = [];
  readonly #blocks: Queued[] = [];
  #final = 0;
  #nonce = 0n;

  get tip(): Header {
    return this.#log.at(-1)?.fragment.header ?? startOf(chain).header;
  }

  /** An opening names the latest block. */
  save(slot: number, count: number, closing = false): Header {
    const { tip } = this;
    const all = Array.from({ length: count }, () => signTransaction(chain, user, this.#nonce++, 20, new Uint8Array()));
    const ledger_height = slot > tip.slot ? this.#blocks.length : tip.ledger_height;
    const place = slot > tip.slot ? { sequence: 0, opening: chain } : { sequence: tip.sequence + 1, opening: null };
    const link = { first_index: endOf(tip), parent: headerHash(tip), time_ms: (tip.time_ms ?? 0) + 10, ledger_height };
    const header = { slot, count, entries_root: merkleRoot(all.map(({ id }) => id)), closing, ...place, ...link };
    const signature = bytesToHex(keyOf(verifier.duty(slot).leader.id).sign("header", chain, fragmentId(header)));
    this.#log.push({ fragment: { header, signature }, transactions: all.map(({ bytes }) => bytes) });
    return header;
  }

  finalize() {
    this.#final = this.#log.length;
  }

  /** A takeover in `slot` builds on `parent`, and becomes final. */
  takeOver(parent: Header, slot: number) {
    this.#log.length = this.#log.findLastIndex(({ fragment }) => fragment.header === parent) + 1;
    this.save(slot, 1);
    this.finalize();
  }

  /** Makes a block that settles the log and queues so many messages. */
  settle(count: number) {
    this.finalize();
    const { count: first, hash: before } = this.#blocks.at(-1)?.block.value.queue ?? { count: 0, hash: merkleRoot([]) };
    const messages = Array.from({ length: count }, (_, n) => ({
      number: first + n,
      sender: user.public,
      amount: 5,
      payload: "07",
    }));
    const hash = messages.reduce((hash, message) => tagged("message", Link, Link.read([hash, message])), before);
    const { slot, sequence } = this.tip;
    const value = {
      ...{
        height: this.#blocks.length + 1,
        time_ms: 0,
        parent: chain,
        fragment_count: 0,
        fragments_root: chain,
        state_root: chain,
      },
      ...{ tip: { position: { slot, sequence }, hash: headerHash(this.tip) }, settled: endOf(this.tip) },
      ...(first + count > 0 && { queue: { count: first + count, hash } }),
    };
    const signatures = ledgerSignatures("block", chain, tagged("block", Block, value));
    this.#blocks.push({ block: { value, signatures }, before, messages });
  }

  #certify(length: number): Certificate {
    const header = this.#log[length - 1]?.fragment ?? assert.fail();
    const kind = length > this.#final ? "receipt" : "checkpoint";
    const ids = verifier.duty(header.header.slot).witnesses.map(({ id }) => id);
    const sign = (id: number) => bytesToHex(keyOf(id).sign(kind, chain, fragmentId(header.header)));
    return { kind, header, signatures: ids.sort().map((id) => [id, sign(id)]) };
  }

  #page(query: URLSearchParams): FeedPage {
    const reaches = (position: Position, name: string) => {
      const [slot = 0, sequence = 0] = (query.get(name) ?? "").split(".").map(Number);
      return compare(position, { slot, sequence }) >= 0;
    };
    const isNews = (position: Position | undefined, name: string) =>
      position && reaches(position, name) && !reaches(position, "from");
    const first = this.#log.findLastIndex(({ fragment }) => !reaches(fragment.header, "from")) + 1;
    const end = first < this.#final || query.get("level") === "final" ? this.#final : this.#log.length;
    const [fragments, block = null] = [this.#log.slice(first, end), this.#blocks.at(-1)?.block];
    return {
      end: this.tip,
      checkpoint: isNews(this.#log[this.#final - 1]?.fragment.header, "unfinal") ? this.#certify(this.#final) : null,
      settled: isNews(block?.value.tip.position, "unsettled") ? block : null,
      raises: this.#blocks.map(({ block }) => block),
      page:
        first < end ? { fragments, backing: { certificate: { links: [], certificate: this.#certify(end) } } } : null,
    };
  }

  /** Serves its feed on loopback until the test ends, and returns the URL. */
  serve(context: TestContext, twists: Twists = {}): Promise<string> {
    const methods: Methods = {
      tw_block: ({ height = 0 }) => this.#blocks[height - 1]?.block,
      tw_messages: ({ number }) => {
        const queued = structuredClone(
          this.#blocks.find(({ messages }) => messages.some((one) => one.number === number)),
        );
        return (twists.messages?.(queued ?? assert.fail()), queued);
      },
    };
    const server = createServer((request, response) => {
      if (request.method === "POST") return void answer(methods, request).then(([, body]) => response.end(body));
      const page = structuredClone(this.#page(new URLSearchParams(request.url?.split("?")[1])));
      twists.page?.(page);
      response.end(encode(FeedPage, page));
    });
    return listen(context, server);
  }
}
