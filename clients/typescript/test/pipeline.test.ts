import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { inspect, promisify } from "node:util";

import { concatBytes } from "@noble/hashes/utils.js";
import {
  Client,
  type Evidence,
  NoAnswerError,
  type Preconfirmation,
  type Transaction,
  UnconfirmedError,
} from "@tidewater/client";
import { vectorText } from "@tidewater/testing";

import { list, parseJson, raw, struct, text, u64 } from "#internal/codec";
import { type Answer, AnswerDecoder, failureOf, submission } from "#internal/frames";
import { Nodes } from "#internal/nodes";
import { Ranking } from "#internal/ranking";
import { preconfirmation } from "#internal/preconfirmation";
import { type Submitter, Window } from "#internal/window";

import { Gateway, type Log, placed } from "./gateway.js";
import { Branch, genesis, serve, transaction, user } from "./mock.js";

const many = <T>(count: number, make: (n: number) => T) => Array.from({ length: count }, (_, n) => make(n));
const sendMany = (client: Client, count: number) => Promise.all(many(count, (n) => client.send(user, `${n}`)));

/** A client whose stream to the first of the gateways is open. */
async function streaming(first: Gateway, ...others: Gateway[]): Promise<Client> {
  const client = new Client(
    genesis,
    [first, ...others].map(({ url }) => url),
  );
  while (first.seen.streamed === 0) await sendMany(client, 2);
  return client;
}

function assertKept(promises: Preconfirmation[], log: Log) {
  const stranger = new Client(genesis);
  for (const promised of promises) {
    assert.deepEqual(stranger.verify(JSON.parse(JSON.stringify(promised))), promised);
    assert.equal(log.entries[promised.index]?.id, promised.id);
  }
}

test("the stream's frames are those of the vectors, however they are cut", () => {
  const frame = <F extends Parameters<typeof struct>[0]>(more: F) => struct({ frame: raw, ...more }, "ignore");
  const all = struct(
    {
      submissions: list(frame({ tag: u64, transaction: raw })),
      placed: frame({}),
      refused: frame({ tag: u64, cause: text }),
      unknown: frame({ tag: u64 }),
      not_admitted: frame({ tag: u64, reason: text }),
    },
    "ignore",
  ).read(parseJson(vectorText("stream")));
  for (const { frame, tag, transaction } of all.submissions)
    assert.deepEqual(concatBytes(...submission(tag, transaction)), frame);
  const [bytes, decoder] = [
    concatBytes(all.placed.frame, all.refused.frame, all.unknown.frame, all.not_admitted.frame),
    new AnswerDecoder(),
  ];
  const answers = [...bytes].flatMap((byte) => decoder.feed(Uint8Array.of(byte)));
  assert.deepEqual(answers, decoder.feed(bytes));
  const failures = answers.flatMap((answer) => ("placed" in answer ? [] : [failureOf(answer)]));
  assert.deepEqual(
    failures.map(([tag, { reason }]) => [tag, reason]),
    [
      [all.refused.tag, all.refused.cause],
      [all.unknown.tag, "unknown"],
      [all.not_admitted.tag, "not_admitted"],
    ],
  );
  assert.equal(failures[2]?.[1].message, `not admitted: ${all.not_admitted.reason}`);
});

for (const hasStream of [true, false]) {
  test(`sends share a few connections and one reading of the slot, ${hasStream ? "with" : "without"} a stream`, async (t) => {
    const gateway = await Gateway.start(t, { hasStream });
    const client = hasStream ? await streaming(gateway) : new Client(genesis, [gateway.url]);
    assertKept(await sendMany(client, 500), gateway.log);
    const { connections, statuses, streamed } = gateway.seen;
    assert(
      connections <= 10 && statuses <= 3 && streamed >= 500 === hasStream,
      inspect({ connections, statuses, streamed }),
    );
  });
}

test("waits for final share a few calls, and one that times out leaves the others waiting", async (t) => {
  const branch = new Branch("(ab)cdefghijklmnopqrst(uv).");
  const saved = many(branch.saved, (index) => branch.promise(index, "saved") ?? assert.fail());
  const headers = saved.map(({ fragment }) => fragment.header).filter((header, n) => header.first_index === n);
  let [calls, finalize] = [0, (): void => undefined];
  const finalized = new Promise<void>((resolve) => (finalize = resolve));
  const url = await serve(t, {
    tw_promise: async ({ index }) => {
      calls++;
      await finalized;
      const links = headers.filter(({ first_index }) => first_index > index);
      return { ...saved[index], backing: { certificate: { links, certificate: branch.checkpoint() } } };
    },
  });
  const client = new Client(genesis, [url]);
  const held = saved.map((evidence) => preconfirmation(client.verifier, evidence));
  const waits = held.map((promised) => client.wait(promised, "final"));
  await assert.rejects(client.wait(held[9] ?? assert.fail(), "final", { timeoutMs: 1 }), NoAnswerError);
  finalize();
  const stranger = new Client(genesis);
  for (const [index, promised] of (await Promise.all(waits)).entries()) {
    assert.deepEqual(stranger.verify(JSON.parse(JSON.stringify(promised))), promised);
    assert.deepEqual([promised.id, promised.level], [held[index]?.id, "final"]);
  }
  assert(calls <= 8, `${calls} calls`);
});

test("no lie on a stream is passed on, and its sends move to the next gateway", async (t) => {
  const forged = ({ fragment }: Evidence) => ({ ...fragment, signature: "00".repeat(64) });
  const lies: ((tag: number, promise: Evidence) => Answer | undefined)[] = [
    (tag, promise) => placed(tag ^ 1, promise),
    (tag, promise) => placed(tag + 1000, promise),
    (tag, promise) => placed(tag, { ...promise, fragment: forged(promise) }),
    (tag, promise) => placed(tag, { ...promise, backing: "none" }),
    // A true run, and behind it the same place for the next transaction.
    (tag, { index, fragment, path, backing }) => {
      const runs = [tag, tag + 1].map((tag) => ({ offset: index - fragment.header.first_index, tags: [tag], path }));
      return { placed: { fragment, backing, runs } };
    },
    (tag) => ({ not_admitted: { tag, reason: "no" } }),
    () => undefined,
  ];
  for (const answer of lies) {
    const liar = await Gateway.start(t);
    const honest = await Gateway.start(t, { log: liar.log });
    const client = await streaming(liar, honest);
    liar.answer = answer;
    const promises = await sendMany(client, 8);
    assertKept(promises, liar.log);
    assert(honest.seen.connections > 0 && promises.every(({ level }) => level === "saved"));
  }
});

test("a send that finds no stand-in seldom looks again", async (t) => {
  const nodes = new Nodes(["http://a.invalid", "http://b.invalid"], new Client(genesis).verifier);
  const send = (attempt: () => Promise<void>) =>
    nodes.send(
      { timeoutMs: 10_000, hedgeMs: 5000 },
      { bytes: 200, isHedged: true, attempt, reconnect: () => undefined },
    );
  await send(() => Promise.resolve());
  nodes.leave("http://b.invalid");
  const looks = t.mock.method(Ranking.prototype, "hedge");
  await send(() => new Promise((resolve) => setTimeout(resolve, 600)));
  assert(looks.mock.callCount() >= 1 && looks.mock.callCount() <= 7, `${looks.mock.callCount()} looks`);
});

/** A window before gateways that save only in order, of which `a` takes 300 and then does as `fail` says. */
function failingWindow(fail: () => Promise<never>, submit?: Submitter["submit"]) {
  const nodes = new Nodes(["http://a.invalid", "http://b.invalid"], new Client(genesis).verifier);
  const [seen, template] = [{ saved: 0, offers: 0, alone: 0 }, transaction("x")];
  const save = ({ nonce }: Transaction) =>
    nonce > seen.saved
      ? Promise.reject(new Error("early"))
      : Promise.resolve({ index: seen.saved++ } as Preconfirmation);
  const window = new Window({
    nodes,
    offer: (peer, next) => (seen.offers++, peer.url.includes("a.") && next.nonce >= 300 ? fail() : save(next)),
    submit: submit ?? ((next) => (seen.alone++, save(next))),
  });
  const patience = { timeoutMs: 10_000, hedgeMs: 1000 };
  return { seen, sends: many(1000, (n) => window.add({ ...template, nonce: BigInt(n) }, patience)) };
}

test("an ordered sender follows the first transaction that was refused or ignored to the next gateway", async () => {
  for (const fail of [() => Promise.reject(new Error("overloaded")), () => new Promise<never>(() => undefined)]) {
    const { seen, sends } = failingWindow(fail);
    assert.deepEqual(
      (await Promise.all(sends)).map(({ index }) => index),
      many(1000, Number),
    );
    assert.deepEqual(seen, { saved: 1000, offers: 1000 + 331, alone: 1 });
  }
});

test("when an ordered sender fails, all that it has signed fail at once with their bytes", async () => {
  const fail = () => Promise.reject(new RangeError("no gateway takes it"));
  const ends = await Promise.all(
    failingWindow(fail, fail).sends.map((sent) =>
      sent.then(
        () => "saved",
        (error: unknown) => (error as Error).name,
      ),
    ),
  );
  assert.deepEqual(ends, [...many(300, () => "saved"), "RangeError", ...many(699, () => "UnconfirmedError")]);
});

test("a process ends once its sends have, though its stream is open", async (t) => {
  const gateway = await Gateway.start(t);
  const script = `
    const { Client, Key } = await import(process.argv[1]);
    const [client, key] = [new Client(process.argv[2], [process.argv[3]]), Key.generate()];
    for (let n = 0; n < 20; n++) await Promise.all([client.send(key, "a"), client.send(key, "b")]);
    setTimeout(() => process.exit(1), 10_000).unref();`;
  const args = [
    "--input-type=module",
    "--eval",
    script,
    import.meta.resolve("@tidewater/client"),
    genesis,
    gateway.url,
  ];
  await promisify(execFile)(process.execPath, args);
  assert(gateway.log.entries.length === 40 && gateway.seen.streamed > 0);
});

test("a URL's credentials go with every request, and into no message", async (t) => {
  const gateway = await Gateway.start(t);
  gateway.url = `${gateway.url.replace("//", "//me:s%40cret@")}/tw?key=s3cret`;
  const client = await streaming(gateway);
  const seen = gateway.seen.requests.map(({ url, headers }) => `${url ?? ""} ${headers.authorization ?? ""}`);
  const expected = ["/tw?key=s3cret", "/tw/stream?signed=false&key=s3cret"].map(
    (url) => `${url} Basic ${btoa("me:s@cret")}`,
  );
  assert.deepEqual(new Set(seen), new Set(expected));
  gateway.takes = () => false;
  const isDiscreet = (error: unknown) => error instanceof UnconfirmedError && !error.message.includes("cret");
  await assert.rejects(client.send(user, "x", { timeoutMs: 200 }), isDiscreet);
});

test("a malformed URL's password goes into no message", () => {
  const isDiscreet = (error: unknown) => error instanceof TypeError && !/alice|cret/.test(inspect(error));
  for (const password of ["secret/secret", "secret#secret", "secret?secret", "12/secret", "a@b/secret"])
    assert.throws(() => new Client(genesis, [`https://alice:${password}@gw.invalid`]), isDiscreet);
});
