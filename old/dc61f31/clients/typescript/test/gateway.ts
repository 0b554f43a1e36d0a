/** A mock gateway that takes transactions over the binary stream and in batches, and saves what comes together as one fragment. */

import { createServer, type IncomingMessage } from "node:http";
import type { Duplex } from "node:stream";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { type Evidence, parseTransaction, type Transaction } from "@tidewater/client";

import { encode, raw } from "#internal/codec";
import { Answer } from "#internal/frames";
import { Run } from "#internal/merkle";

import { Branch, chain, listen, signHeader, statusAt } from "./mock.js";

export class Log {
  readonly entries: Transaction[] = [];
  readonly #promises = new Map<string, Evidence>();

  save(offered: Transaction[]): Evidence[] {
    const fresh = offered.filter(({ id }) => !this.#promises.has(id));
    if (fresh.length > 0) this.#append(fresh);
    return offered.flatMap(({ id }) => this.#promises.get(id) ?? []);
  }

  #append(fresh: Transaction[]) {
    const [ids, first_index] = [fresh.map(({ id }) => id), this.entries.length];
    const tree = new Run(ids.length, 0, ids, []);
    const place = { slot: 1, sequence: first_index + 1, first_index, count: ids.length, parent: chain };
    const fragment = signHeader({ ...place, entries_root: tree.root, closing: false, opening: null });
    const backing = { certificate: { links: [], certificate: new Branch().certificate("receipt", fragment) } };
    ids.forEach((id, n) =>
      this.#promises.set(id, { id, index: first_index + n, fragment, path: tree.path(n), backing }),
    );
    this.entries.push(...fresh);
  }
}

export function placed(tag: number, { index, fragment, path, backing }: Evidence): Answer {
  return { placed: { fragment, backing, runs: [{ offset: index - fragment.header.first_index, tags: [tag], path }] } };
}

interface Call {
  id: number;
  method: string;
  params: { transaction: string };
}

export class Gateway {
  url = "";
  readonly seen = { connections: 0, streamed: 0, statuses: 0, requests: [] as IncomingMessage[] };
  /** What the stream says in place of each honest answer. */
  answer: (tag: number, promise: Evidence) => Answer | undefined = placed;
  /** Whether the stream takes a transaction. The others are refused as overloaded. */
  takes: (transaction: Transaction) => boolean = () => true;

  private constructor(readonly log: Log) {}

  static async start(context: TestContext, { log = new Log(), hasStream = true } = {}): Promise<Gateway> {
    const gateway = new Gateway(log);
    const server = createServer((request, response) => {
      gateway.seen.requests.push(request);
      void json(request).then(
        (body) => response.end(JSON.stringify(gateway.#respond(body as Call | Call[]))),
        () => response.writeHead(426).end(),
      );
    });
    if (hasStream)
      server.on("upgrade", (request, socket) => (gateway.seen.requests.push(request), gateway.#stream(socket)));
    server.on("connection", (socket) => (gateway.seen.connections++, context.after(() => socket.destroy())));
    return Object.assign(gateway, { url: await listen(context, server) });
  }

  #respond(body: Call | Call[]): unknown {
    const calls = [body].flat();
    if (calls[0]?.method === "tw_status") return (this.seen.statuses++, { result: statusAt(1) });
    const promises = this.log.save(calls.map(({ params }) => parseTransaction(raw.read(params.transaction))));
    const responses = calls.map(({ id }, place) => ({ id, result: promises[place] })).reverse();
    return Array.isArray(body) ? responses : responses[0];
  }

  #stream(socket: Duplex) {
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n");
    const say = (answer?: Answer) => answer && socket.write(encode(raw, encode(Answer, answer)));
    let rest = Buffer.alloc(0);
    socket.on("error", () => socket.destroy());
    socket.on("data", (chunk: Buffer) => {
      const taken = new Map<number, Transaction>();
      rest = Buffer.concat([rest, chunk]);
      while (rest.length >= 12 && rest.length >= 12 + rest.readUInt32LE()) {
        const [end, tag] = [12 + rest.readUInt32LE(), rest.readUInt32LE(4)];
        const transaction = parseTransaction(rest.subarray(12, end));
        if (this.takes(transaction)) taken.set(tag, transaction);
        else say({ refused: { tag, refusal: "overloaded" } });
        rest = rest.subarray(end);
        this.seen.streamed++;
      }
      const tags = [...taken.keys()];
      this.log.save([...taken.values()]).forEach((promise, place) => say(this.answer(tags[place] ?? 0, promise)));
    });
  }
}
