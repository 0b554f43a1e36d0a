import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { hexToBytes } from "@noble/hashes/utils.js";
import { BrokenPromiseError, Client, type Evidence, parseTransaction, UnconfirmedError } from "@tidewater/client";
import { until, vectorText } from "@tidewater/testing";

import { tagged } from "#internal/crypto";
import { Epoch, type Header } from "#internal/formats";
import { headerHash } from "#internal/fragment";
import { preconfirmation } from "#internal/preconfirmation";

import {
  Branch,
  chain,
  genesis,
  ledgerSignatures,
  type Methods,
  mockTime,
  type Params,
  reads,
  refuse,
  serve,
  signHeader,
  statusAt,
  transaction,
  user,
} from "./mock.js";

function gateway(branch: Branch): Methods {
  const tw_submit = (params: Params) =>
    branch.promise(branch.append(parseTransaction(hexToBytes(params.transaction))), "saved");
  return { ...reads(() => branch), tw_submit };
}

test("a send offers the same bytes until one gateway proves them saved", async (context) => {
  const offered: string[] = [];
  const submits: ((params: Params) => unknown)[] = [
    () => new Promise(() => undefined),
    () => refuse("bad_signature", null),
    () => new Branch("x").promise(0, "saved"),
    (params) => ({ ...(gateway(new Branch()).tw_submit?.(params) as Evidence), backing: "none" }),
    () => "junk",
    (params) => gateway(new Branch("ab")).tw_submit?.(params),
  ];
  const urls = submits.map((submit) =>
    serve(context, {
      tw_status: () => statusAt(1),
      tw_submit: (params) => (offered.push(params.transaction), submit(params)),
    }),
  );
  const promised = await new Client(genesis, await Promise.all(urls)).send(user, "hello");
  assert.deepEqual([promised.index, promised.level, promised.sender], [2, "saved", user.public]);
  // An earlier offer can still be on its way when the last is answered.
  await until("an offer at each gateway", () => offered.length >= submits.length);
  assert.deepEqual(new Set(offered), new Set([promised.transaction]));
});

test("a busy gateway is asked again, and a refusal for good names its cause", async (context) => {
  let calls = 0;
  const honest = gateway(new Branch());
  const busy = await serve(context, {
    ...honest,
    tw_submit: (params) => (++calls < 3 ? refuse("overloaded", 10) : honest.tw_submit?.(params)),
  });
  assert.equal((await new Client(genesis, [busy]).send(user, "hello")).index, 0);

  const [follower, { bytes }] = [
    await serve(context, {
      tw_submit: () => refuse("not_a_gateway", null),
      tw_outcome: () => ({ checkpoint: new Branch(".").checkpoint() }),
    }),
    transaction("x"),
  ];
  const named = (error: unknown) =>
    error instanceof UnconfirmedError &&
    Buffer.from(bytes).equals(error.transaction) &&
    /not_a_gateway/.test(error.message);
  await assert.rejects(new Client(genesis, [follower]).submit(bytes, { timeoutMs: Infinity }), named);
});

test("a call keeps the bytes that it was given, though the caller reuses its buffer", async (context) => {
  const [branch, ordered] = [new Branch(), Object.assign(new Branch("a"), { final: 1 })];
  const tw_outcome = () => ({ promise: ordered.promise(0, "final"), checkpoint: ordered.checkpoint() });
  const client = new Client(genesis, [await serve(context, { ...gateway(branch), tw_outcome })]);
  const reusing = <T>(bytes: Uint8Array, call: (buffer: Buffer) => Promise<T>) => {
    const buffer = Buffer.from(bytes);
    const result = call(buffer);
    buffer.fill(0);
    return result;
  };
  const { bytes, payload } = transaction("a");
  const payloadOf = ({ transaction = "" }) => parseTransaction(hexToBytes(transaction)).payload;
  const outcome = await reusing(bytes, (buffer) => client.outcome(buffer));
  assert.deepEqual(
    [
      (await reusing(payload, (buffer) => client.sign(user, buffer))).payload,
      payloadOf(await reusing(payload, (buffer) => client.send(user, buffer))),
      payloadOf(await reusing(bytes, (buffer) => client.submit(buffer))),
      outcome.outcome === "ordered" && payloadOf(outcome.preconfirmation),
    ],
    [payload, payload, payload, payload],
  );
});

test("a send ends at its timeout or its signal", async (context) => {
  const client = new Client(genesis, [await serve(context, { tw_submit: () => new Promise(() => undefined) })]);
  await assert.rejects(client.submit(transaction("x").bytes, { timeoutMs: 50 }), UnconfirmedError);
  const stop = new AbortController();
  const sending = client.submit(transaction("x").bytes, { signal: stop.signal });
  stop.abort();
  await assert.rejects(sending, { name: "AbortError" });
});

test("an expiry rests on two clocks that agree, or on one node as far as a signed schedule goes", async (context) => {
  const { gateways: members, time_ms, lookahead_slots } = new Client(genesis).verifier.genesis;
  const value = { number: 9, first_slot: 4990, end_slot: 5100, seed: chain, members };
  const epoch = { value, signatures: ledgerSignatures("epoch", chain, tagged("epoch", Epoch, value)) };
  const at = (slot: number) => serve(context, { tw_status: () => statusAt(slot), tw_epoch: () => epoch });
  const expiry = async (...slots: number[]) =>
    (await new Client(genesis, await Promise.all(slots.map(at))).sign(user, "x")).expiry;
  assert.equal(await expiry(900_000, 5000, 5000), 5020);
  assert.equal(await expiry(5000), 5020);
  const cap = () => Math.floor((Date.now() - time_ms) / 2000) + lookahead_slots + 20;
  const [least, capped] = [cap(), await expiry(900_000)];
  assert(least <= capped && capped <= cap(), `${capped}`);
});

test("a running chain sets the expiry though every clock has leapt", async (context) => {
  const leapt = JSON.stringify({ ...(JSON.parse(genesis) as object), time_ms: Date.now() - 1_200_000 });
  const status = { ...statusAt(3), clock_slot: 600, chain: new Client(leapt).verifier.chain };
  const client = new Client(leapt, [await serve(context, { tw_status: () => status })]);
  assert.equal((await client.sign(user, "x")).expiry, 23);
});

test("an expiry follows a chain that has skipped ahead", async (context) => {
  context.mock.timers.enable({ apis: ["Date"], now: new Client(genesis).verifier.genesis.time_ms });
  let slot = 1;
  const client = new Client(genesis, [await serve(context, { tw_status: () => statusAt(slot) })]);
  assert.equal((await client.sign(user, "x")).expiry, 21);
  slot = 18;
  context.mock.timers.tick(5000);
  assert.equal((await client.sign(user, "x")).expiry, 38);
});

test("a fast gateway does not choose the expiry, even as the only node", async (context) => {
  const now = () => Math.floor((Date.now() - new Client(genesis).verifier.genesis.time_ms) / 2000);
  const fast = await serve(context, { tw_status: () => ({ ...statusAt(now()), clock_slot: now() + 15 }) });
  const { expiry } = await new Client(genesis, [fast]).sign(user, "x");
  assert(expiry <= now() + 20, `${expiry}`);
});

test("a wait throws if another transaction takes the position, and not if the fragment alone changes", async (context) => {
  const [loser, winner] = [new Branch("a.bc"), new Branch("abX")];
  winner.final = 3;
  const client = new Client(genesis, [
    await serve(
      context,
      reads(() => winner),
    ),
  ]);
  const held = (index: number) => preconfirmation(client.verifier, loser.promise(index, "saved") ?? assert.fail());
  assert.equal((await client.wait(held(1), "final")).level, "final");
  await assert.rejects(client.wait(held(2), "final"), BrokenPromiseError);
});

test("a wait throws if the final log leaves the position vacant", async (context) => {
  const winner = Object.assign(new Branch("a|."), { final: 1 });
  const client = new Client(genesis, [
    await serve(
      context,
      reads(() => winner),
    ),
  ]);
  const held = preconfirmation(client.verifier, new Branch("ab").promise(1, "saved") ?? assert.fail());
  await assert.rejects(client.wait(held, "final", { timeoutMs: 30_000 }), BrokenPromiseError);
});

test("a wait calls no promise broken whose index a node withholds", async (context) => {
  const winner = Object.assign(new Branch("|a"), { final: 1 });
  const client = new Client(genesis, [await serve(context, { ...reads(() => winner), tw_promise: () => null })]);
  const held = preconfirmation(client.verifier, new Branch("(ab)").promise(0, "saved") ?? assert.fail());
  await assert.rejects(client.wait(held, "final", { timeoutMs: 1000 }), { name: "NoAnswerError" });
});

test("a wait for final gives no promise that is too long to claim", async (context) => {
  const branch = new Branch("a");
  const saved = branch.promise(0, "saved") ?? assert.fail();
  const links = [saved.fragment.header];
  for (let last = saved.fragment.header; links.length < 20_003; links.push(last))
    last = { ...last, sequence: last.sequence + 1, first_index: 1, parent: headerHash(last), count: 0, opening: null };
  const certificate = branch.certificate("checkpoint", signHeader(links.pop() ?? assert.fail()));
  const final = { ...saved, backing: { certificate: { links: links.slice(1), certificate } } };
  const tw_promise = ({ level }: Params) => (level === "final" ? final : refuse("not_settled", null));
  const client = new Client(genesis, [await serve(context, { tw_promise })]);
  await assert.rejects(client.wait(preconfirmation(client.verifier, saved), "final"), /not_settled/);
});

test("a send leaves a gateway that is not ready", async (context) => {
  const slow = { ...gateway(new Branch("ab")), tw_status: () => ({ ...statusAt(1), ready: false }) };
  const client = new Client(
    genesis,
    await Promise.all([slow, gateway(new Branch())].map((node) => serve(context, node))),
  );
  context.mock.method(Date, "now", () => client.verifier.genesis.time_ms);
  assert.equal((await client.send(user, "hello")).index, 0);
});

/** A clock that steps with each turn of the event loop would run on while another thread signs. */
function useSteppedTime(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(user, "signAside", (...what: Parameters<typeof user.sign>) =>
    Promise.resolve(user.sign(...what)),
  );
}

test("the steps of a call share its timeout", async (context) => {
  useSteppedTime(context);
  let [now, method, result] = [0, "", undefined as unknown];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", (_: string, { body }: { body: string }) => {
    const answer = (resolve: (response: Response) => void) => setTimeout(() => resolve(Response.json(result)), 2000);
    return new Promise<Response>((resolve) => {
      if (body.includes(`"${method}"`)) answer(resolve);
    });
  });
  /** How long a call takes when the node answers one method, after 2 s. */
  const timeOf = async (call: (client: Client) => Promise<unknown>, answered: [string, unknown]) => {
    [now, [method, result]] = [0, answered];
    const state = { hasEnded: false };
    void call(new Client(genesis, ["http://a.invalid"]))
      .catch(() => undefined)
      .then(() => (state.hasEnded = true));
    for (await setImmediate(); !state.hasEnded; await setImmediate()) {
      now += 100;
      context.mock.timers.tick(100);
    }
    return Math.floor(now / 1000);
  };
  const [options, { bytes, id }] = [{ timeoutMs: 5000 }, transaction("a")];
  const error = { code: 1, message: "", data: { cause: "not_a_gateway", retry_after_ms: null } };
  const seconds = [
    await timeOf((client) => client.sign(user, "x", options), ["none", null]),
    await timeOf((client) => client.send(user, "x", options), ["tw_status", { result: statusAt(1) }]),
    await timeOf((client) => client.submit(bytes, options), ["tw_submit", { error }]),
    await timeOf(
      (client) => client.lookup(id, options),
      ["tw_lookup", { result: new Branch("a").promise(0, "saved") }],
    ),
  ];
  assert.deepEqual(seconds, [5, 5, 5, 5]);
});

test("a call with little time leaves a silent node, and keeps a slow one that answers", async (context) => {
  useSteppedTime(context);
  let [now, delays, asked] = [0, {} as Record<string, number>, ""];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", (url: string, { body }: { body: string }) => {
    const name = new URL(url).hostname.charAt(0);
    const delay = body.includes("tw_status") || body.includes("tw_lengths") ? delays[name] : undefined;
    asked += name;
    return new Promise<Response>((resolve) => {
      if (delay !== undefined) setTimeout(() => resolve(Response.json({ result: statusAt(1) })), delay);
    });
  });
  const run = async (call: Promise<unknown>) => {
    const state = { end: "" };
    void call.then(
      () => (state.end = "ok"),
      () => (state.end = "failed"),
    );
    for (await setImmediate(); !state.end; await setImmediate()) {
      now += 50;
      context.mock.timers.tick(50);
    }
    return state.end;
  };
  /** How a call ends when nodes answer small calls after these delays, and which node the next call starts with. */
  const endOf = async (answering: typeof delays, call: (client: Client) => Promise<unknown>) => {
    delays = answering;
    const client = new Client(genesis, ["http://a.invalid", "http://b.invalid"]);
    const end = await run(call(client));
    asked = "";
    await run(client.status());
    return `${end}, then ${asked.charAt(0)}`;
  };
  const { verifier } = new Client(genesis);
  context.mock.method(Date, "now", () => verifier.genesis.time_ms);
  const held = preconfirmation(verifier, new Branch("a").promise(0, "saved") ?? assert.fail(), transaction("a"));
  const large = transaction("x".repeat(128 << 10)).bytes;
  const ends = {
    sign: await endOf({ b: 50 }, (client) => client.sign(user, "x", { timeoutMs: 2000 })),
    status: await endOf({ b: 50 }, (client) => client.status({ timeoutMs: 800 })),
    slow: await endOf({ a: 800 }, (client) => client.sign(user, "x", { timeoutMs: 2000 })),
    wait: await endOf({ b: 50 }, (client) => client.wait(held, "final", { timeoutMs: 4000 })),
    claim: await endOf({ b: 50 }, (client) => client.claim(held, { timeoutMs: 800 })),
    upload: await endOf({ a: 50 }, (client) => client.submit(large, { timeoutMs: 2000 })),
  };
  assert.deepEqual(ends, {
    sign: "ok, then b",
    status: "ok, then b",
    slow: "ok, then a",
    wait: "failed, then b",
    claim: "failed, then b",
    upload: "failed, then b",
  });
});

test("repeated short calls get past several silent nodes", async (context) => {
  const [run, branch] = [mockTime(context, 100), Object.assign(new Branch("a"), { final: 1 })];
  const [{ bytes, id }, promise] = [transaction("a"), branch.promise(0, "final")];
  const results: Record<string, unknown> = {
    tw_status: statusAt(1),
    tw_submit: promise,
    tw_lookup: promise,
    tw_promise: promise,
    tw_outcome: { promise, checkpoint: branch.checkpoint() },
  };
  context.mock.method(globalThis, "fetch", (url: string, { body }: { body: string }) => {
    const result = results[(JSON.parse(body) as { method: string }).method];
    return new Promise((resolve) => url.includes("sound") && setTimeout(() => resolve(Response.json({ result })), 300));
  });
  const { verifier } = new Client(genesis);
  context.mock.method(Date, "now", () => verifier.genesis.time_ms);
  const held = preconfirmation(verifier, branch.promise(0, "saved") ?? assert.fail());
  const calls: Record<string, (client: Client, options: { timeoutMs: number }) => Promise<unknown>> = {
    sign: (client, options) => client.sign(user, "x", options),
    submit: (client, options) => client.submit(bytes, options),
    wait: (client, options) => client.wait(held, "final", options),
    lookup: (client, options) => client.lookup(id, options),
    outcome: (client, options) => client.outcome(bytes, options),
  };
  const [urls, stuck] = [["a", "b", "c", "sound"].map((name) => `http://${name}.invalid`), [] as string[]];
  for (const [name, call] of Object.entries(calls)) {
    for (const timeoutMs of [800, 2000, 3200]) {
      const client = new Client(genesis, urls);
      let tries = 0;
      while (tries < urls.length && (await run(call(client, { timeoutMs }))).end !== "ok") tries++;
      if (tries === urls.length) stuck.push(`${name} in ${timeoutMs} ms`);
    }
  }
  assert.deepEqual(stuck, []);
});

test("a submission that is saved and gets no further gives its promise", async (context) => {
  const branch = new Branch("a");
  const tw_promise = () => refuse("ledger_unavailable", null);
  const client = new Client(genesis, [
    await serve(context, { tw_submit: () => branch.promise(0, "saved"), tw_promise }),
  ]);
  const isHeld = (error: unknown) => error instanceof UnconfirmedError && error.preconfirmation?.level === "saved";
  await assert.rejects(client.submit(transaction("a").bytes, { wait: "final" }), isHeld);
});

test("a leader's promise does not vouch for a forged sender", () => {
  const [client, branch] = [new Client(genesis), new Branch()];
  const forged = parseTransaction(transaction("a").bytes.fill(1, -65, -64));
  const evidence = { ...(branch.promise(branch.append(forged), "saved") ?? assert.fail()), backing: "none" as const };
  assert.throws(() => client.verify(preconfirmation(client.verifier, evidence, forged)), /sender's signature/);
});

test("a node that is sending has a quarter of the time before the next is asked", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  const [askedAt, bodies] = [[] as number[], [] as ReadableStreamDefaultController[]];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", () => {
    askedAt.push(now);
    return Promise.resolve(new Response(new ReadableStream({ start: (next) => void bodies.push(next) })));
  });
  const urls = Array.from("abcde", (name) => `http://${name}.invalid`);
  const stop = new AbortController();
  const asking = new Client(genesis, urls).status({ timeoutMs: 16_000, signal: stop.signal });
  while (askedAt.length < 4) {
    await setImmediate();
    for (const body of bodies) body.enqueue(new Uint8Array(2048).fill(32));
    await setImmediate();
    now += 1000;
    context.mock.timers.tick(1000);
  }
  stop.abort();
  await assert.rejects(asking);
  assert.deepEqual(askedAt, [0, 4000, 8000, 9000]);
});

test("a large transaction has time to leave for a gateway that answers, and none for a silent one", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  const offeredAt: number[] = [];
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "fetch", (url: string, { body }: { body: string }) => {
    if (body.includes("tw_submit")) offeredAt.push(now);
    else if (url === "http://b.invalid") return Promise.resolve(Response.json({ result: statusAt(1) }));
    return new Promise(() => undefined);
  });
  const [urls, stop] = [Array.from("abc", (name) => `http://${name}.invalid`), new AbortController()];
  const sending = new Client(genesis, urls).submit(transaction("x".repeat(128 << 10)).bytes, { signal: stop.signal });
  for (await setImmediate(); offeredAt.length < 3 && now < 9000; await setImmediate()) {
    now += 1000;
    context.mock.timers.tick(1000);
  }
  stop.abort();
  await assert.rejects(sending);
  assert.deepEqual(offeredAt, [0, 1000, 8000]);
});

test("a node that fails a lookup goes to the back of the line", async (context) => {
  const [promise, seen] = [Object.assign(new Branch("a"), { final: 1 }).promise(0, "final"), { calls: 0 }];
  const nodes = [{ tw_lookup: () => (seen.calls++, refuse("unavailable", 0)) }, { tw_lookup: () => promise }];
  const client = new Client(genesis, await Promise.all(nodes.map((node) => serve(context, node))));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  for (let lookups = 0; lookups < 3; lookups++) assert(await client.lookup(transaction("a").id));
  assert.equal(seen.calls, 1);
});

test("a lookup gives null only if no node has the transaction", async (context) => {
  const branch = new Branch("a");
  const [lacks, holds] = await Promise.all(
    [null, branch.promise(0, "saved")].map((found) =>
      serve(context, { ...reads(() => branch), tw_lookup: () => found }),
    ),
  );
  const client = new Client(genesis, [lacks ?? "", holds ?? ""]);
  assert.equal((await client.lookup(transaction("a").id))?.index, 0);
  assert.equal((await client.lookup(`0x${transaction("a").id.toUpperCase()}`))?.index, 0);
  assert.equal(await client.lookup(transaction("b").id), null);
});

test("a lookup does not give the lost promise of a node that is cut off", async (context) => {
  const { id } = transaction("b");
  const holding = (branch: Branch, index: number) => {
    const promise = branch.promise(index, index < branch.final ? "final" : "saved");
    const tw_outcome = () => ({ promise, checkpoint: branch.finalCheckpoint() });
    return serve(context, { ...reads(() => branch), tw_lookup: () => promise, tw_outcome });
  };
  const branch = (letters: string, final: number) => Object.assign(new Branch(letters), { final });
  const stale = await holding(branch("ab", 1), 1);
  const sound = [
    holding(branch("a|X", 2), -1),
    holding(branch("a|.", 1), -1),
    holding(branch("a|Xb", 2), 2),
    holding(branch("ab", 2), -1),
    holding(branch("a", 1), -1),
  ];
  const found = await Promise.all(sound.map(async (url) => new Client(genesis, [stale, await url]).lookup(id)));
  assert.deepEqual(
    found.map((promise) => promise && [promise.index, promise.level]),
    [null, null, [2, "saved"], [1, "final"], [1, "saved"]],
  );
});

test("a claim goes on until the ledger proves the payment", async (context) => {
  const ledger = JSON.parse(vectorText("ledger")) as {
    fates: { promise: Evidence; result: { fate: string; amount: number } }[];
    transaction: string;
  };
  const step = (fate: string) => ledger.fates.find(({ result }) => result.fate === fate) ?? assert.fail();
  const script = [
    { ...step("lost").result, fate: "paid" },
    ...["claimable", "claimed", "paid"].map((fate) => step(fate).result),
  ];
  let claims = 0;
  const url = await serve(context, {
    tw_fate: () => script.shift(),
    tw_claim: () => ++claims > 1 || refuse("ledger_rejected", 2000),
  });

  const client = new Client(vectorText("genesis"), [url]);
  const held = preconfirmation(client.verifier, step("lost").promise, parseTransaction(hexToBytes(ledger.transaction)));
  const fate = await client.claim(held);
  assert(fate.fate === "paid");
  assert.deepEqual([fate.amount, claims], [BigInt(step("paid").result.amount), 2]);
});

test("the fate of a promise with very many links is asked for without them, and its claim has its own path", async (context) => {
  const [branch, links] = [new Branch("a"), [] as Header[]];
  for (let count = 0; count < 1001; count++) {
    branch.append();
    links.push(branch.tip);
  }
  branch.append();
  const backing = { certificate: { links, certificate: branch.checkpoint() } };
  const sent: unknown[] = [];
  const url = await serve(context, {
    tw_fate: (params) => {
      sent.push((params as unknown as { promise: Evidence }).promise.backing);
      refuse("invalid_params", null);
    },
  });
  const client = new Client(genesis, [url]);
  const held = preconfirmation(client.verifier, { ...(branch.promise(0, "saved") ?? assert.fail()), backing });
  await assert.rejects(client.fate(held));
  assert.equal(sent[0], "none");

  const [stop, paths] = [new AbortController(), [] as string[]];
  context.mock.method(client, "fate", () => Promise.resolve({ fate: "claimable" }));
  context.mock.method(
    globalThis,
    "fetch",
    (path: string) => (paths.push(path), stop.abort(), Promise.reject(new Error())),
  );
  await assert.rejects(client.claim(preconfirmation(client.verifier, held.evidence, transaction("a")), stop));
  assert.deepEqual(paths, [`${url}/claim`]);
});

test("one founder's malformed URL is left out", () => {
  const mistyped = genesis.replace(/"api": ?"[^"]*"/, '"api": "http://127.0.0.1:80100"');
  assert.equal(new Client(mistyped).verifier.genesis.gateways[0]?.api, "http://127.0.0.1:80100");
});

test("an epoch that has just been used outlasts older ones", () => {
  const { verifier } = new Client(genesis);
  const add = (number: number) => {
    const slots = { first_slot: 10_000 * number, end_slot: 10_000 * (number + 1) };
    const value = { number, ...slots, seed: chain, members: verifier.genesis.gateways };
    verifier.addEpoch({ value, signatures: ledgerSignatures("epoch", chain, tagged("epoch", Epoch, value)) });
  };
  // A reader that is far behind learns the present epoch first.
  for (const number of [256, ...Array.from({ length: 255 }, (_, n) => n + 1)]) add(number);
  verifier.epoch(2_560_000);
  add(257);
  assert.equal(verifier.epoch(2_560_000).number, 256);
});
