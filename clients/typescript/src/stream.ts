/** A binary stream that gives each caller its verified promise. It needs a socket, which no browser has. */

import { concatBytes } from "@noble/hashes/utils.js";

import { target } from "./address.js";
import { toHex } from "./crypto.js";
import { check } from "./errors.js";
import { levelOf } from "./fragment.js";
import { AnswerDecoder, failureOf, type Placed, submission } from "./frames.js";
import { Run } from "./merkle.js";
import { Peer, SILENCE_MS, uploadMs } from "./peer.js";
import { builtin, type Socket, type Timer } from "./platform.js";
import { type Preconfirmation, preconfirmation } from "./preconfirmation.js";
import type { Transaction } from "./transaction.js";
import type { Verifier } from "./verifier.js";

/** Shorter than the time after which a node closes an idle connection. */
const IDLE_MS = 15_000;
/** A gateway answers within 90 s. Ending the stream after that bounds what it remembers. */
const MAX_AGE_MS = 100_000;
/** A stream outlasts a stall of the chain, or all its transactions would be sent again. A new connection shows sooner if it is dead. */
const STALL_MS = 20_000;
const REVIEW_MS = 250;
/** When the whole chain resumes, a new connection can be first by chance. The stream then answers within this time too. */
const DOUBT_MS = 100;
const MAX_UNWRITTEN_BYTES = 256 << 10;

export interface Offer {
  transaction: Transaction;
  /** Its signal fires when the caller has gone. */
  peer: Peer;
  resolve: (promised: Preconfirmation) => void;
  reject: (error: unknown) => void;
}

/** Undefined if the platform, a proxy or the node gives none. Neither it nor the wait for it keeps the process alive. */
export function connect(node: string, signedNotices: boolean): Promise<Socket | undefined> {
  const { url, headers } = target(node, `stream?signed=${signedNotices}`);
  const http = builtin(url.startsWith("https") ? "node:https" : "node:http");
  const upgrade = { ...headers, connection: "Upgrade", upgrade: "tidewater-stream/1" };
  return new Promise<Socket | undefined>((resolve, reject) => {
    if (!http) return resolve(undefined);
    const request = http.get(url, { headers: upgrade, agent: false, timeout: 2 * SILENCE_MS });
    request.on("socket", (socket) => socket.setNoDelay().unref());
    request.on("upgrade", (_, socket) => resolve(socket));
    for (const event of ["response", "timeout"] as const)
      request.on(event, () => (request.destroy(), resolve(undefined)));
    request.on("error", reject);
  }).catch(() => undefined);
}

export class Stream {
  /** By tag, oldest first. One stays when its caller has gone, since its id is needed to check its neighbours' answers. */
  readonly #pending = new Map<number, { offer: Offer; sentAt: number }>();
  readonly #review = setInterval(() => this.#checkTime(), REVIEW_MS) as unknown as Timer;
  #nextTag = 0;
  #quietSince = performance.now();
  #doubtedAt = -Infinity;

  constructor(private readonly socket: Socket) {
    this.#review.unref();
  }

  get hasRoom(): boolean {
    return this.socket.writableLength < MAX_UNWRITTEN_BYTES;
  }

  /** A new connection has answered sooner. */
  doubt() {
    if (this.#doubtedAt < this.#quietSince) this.#doubtedAt = performance.now();
  }

  write(offers: readonly Offer[]) {
    const [sentAt, frames] = [performance.now(), [] as Uint8Array[]];
    if (this.#pending.size === 0) this.#quietSince = sentAt;
    for (const offer of offers) {
      frames.push(...submission(this.#nextTag, offer.transaction.bytes));
      this.#pending.set(this.#nextTag++, { offer, sentAt });
    }
    this.#review.ref();
    this.socket.write(concatBytes(...frames));
  }

  /** Reads until the stream ends. Then it calls `onEnd`, and fails all that has no answer. */
  async serve(url: string, verifier: Verifier, onEnd: () => void) {
    const [decoder, peer] = [new AnswerDecoder(), new Peer(url, verifier, new AbortController().signal)];
    try {
      for await (const chunk of this.socket) {
        for (const answer of decoder.feed(chunk)) {
          if ("placed" in answer) await peer.verify((verifier) => this.#place(verifier, answer.placed));
          else this.#refuse(...failureOf(answer));
        }
        if (this.#pending.size === 0) this.#review.unref();
      }
      throw new Error("it has closed the stream");
    } catch (error) {
      this.#review.close();
      this.socket.destroy();
      onEnd();
      for (const { offer } of this.#pending.values()) offer.reject(error);
    }
  }

  #offer(tag: number): Offer {
    const pending = this.#pending.get(tag);
    check(pending, "an answer names a tag that was not sent");
    return pending.offer;
  }

  #finish(tag: number) {
    this.#pending.delete(tag);
    this.#quietSince = performance.now();
  }

  #refuse(tag: number, error: Error) {
    this.#offer(tag).reject(error);
    this.#finish(tag);
  }

  /** One promise is verified in full, before any is handed out. The others differ from it only in their places in the tree. */
  #place(verifier: Verifier, { fragment, backing, runs }: Placed) {
    const { count, first_index, entries_root } = fragment.header;
    let first: Preconfirmation | undefined;
    for (const { offset, tags, path } of runs) {
      const offers = tags.map((tag) => this.#offer(tag));
      const ids = offers.map(({ transaction }) => transaction.id);
      const run = new Run(count, offset, ids, path);
      check(run.root === entries_root, "the fragment does not hold the transactions at those places");
      for (const [place, { transaction, resolve }] of offers.entries()) {
        const [{ id, sender, bytes }, index] = [transaction, first_index + offset + place];
        const evidence = { id, index, fragment, path: run.path(offset + place), backing };
        first ??= preconfirmation(verifier, evidence, transaction);
        resolve({ ...first, id, index, sender, transaction: toHex(bytes), evidence });
      }
      if (levelOf(backing) !== "signed") for (const tag of tags) this.#finish(tag);
    }
  }

  #checkTime() {
    const [all, now] = [[...this.#pending.values()], performance.now()];
    const [oldest] = all;
    const limit = oldest ? STALL_MS + uploadMs(oldest.offer.transaction.bytes.length) : IDLE_MS;
    const isOutrun = this.#doubtedAt > this.#quietSince && now - this.#doubtedAt > DOUBT_MS;
    if (isOutrun || now - this.#quietSince > limit || now - (oldest?.sentAt ?? now) > MAX_AGE_MS)
      this.socket.destroy(new Error("its stream gives no answer"));
    if (all.every(({ offer }) => offer.peer.isGone)) this.#review.unref();
  }
}
