/** What many calls of one client cost its nodes, in mock time. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { Client, type Evidence, ExpiredError, NodeError } from "@tidewater/client";

import { Nodes } from "#internal/nodes";
import { preconfirmation } from "#internal/preconfirmation";
import { Waits } from "#internal/waits";

import { Branch, genesis, mockTime, type Params, reads, refuse, serve, statusAt, transaction } from "./mock.js";

const many = <T>(count: number, make: (n: number) => T) => Array.from({ length: count }, (_, n) => make(n));
const after = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));
const never = () => new Promise<void>(() => undefined);

/** Sends through gateways that answer as `reply` does. Gives the time that all took, and the place and time of each offer. */
async function play(
  context: TestContext,
  { gateways = 8, count = 1000, bytes = 230, gapMs = 0, timeoutMs = 60_000, isHedged = true },
  reply: (place: number) => Promise<void>,
) {
  const [run, urls] = [mockTime(context, 10), many(gateways, (place) => `http://g${place}.invalid`)];
  const [nodes, offers] = [new Nodes(urls, new Client(genesis).verifier), [] as { place: number; at: number }[]];
  const attempt = ({ url }: { url: string }) => {
    offers.push({ place: urls.indexOf(url), at: performance.now() });
    return reply(urls.indexOf(url));
  };
  const send = () => nodes.send({ timeoutMs, hedgeMs: 1000 }, { bytes, isHedged, attempt, reconnect: () => 0 });
  const { end, ms } = await run(Promise.all(many(count, (n) => after(n * gapMs).then(send))));
  assert.equal(end, "ok");
  return { ms, offers, nodes };
}

test("thousands of sends leave a silent gateway after a second", async (context) => {
  const { ms } = await play(context, { count: 3000 }, (place) => (place === 0 ? never() : after(30)));
  assert(ms < 1200, `${ms} ms`);
});

test("a gateway that stops answering is left within a third of a second", async (context) => {
  const { offers } = await play(context, { count: 1000, gapMs: 2, isHedged: false }, (place) =>
    place === 0 && performance.now() > 500 ? never() : after(30),
  );
  const lastAt = Math.max(...offers.filter(({ place }) => place === 0).map(({ at }) => at));
  assert(lastAt < 850, `${lastAt} ms`);
});

test("sends that are not hedged return to their gateway behind one probe", async (context) => {
  const isDown = (place: number, at: number) => place === 0 && at > 1000 && at < 10_000;
  const { offers } = await play(context, { count: 300, gapMs: 100, isHedged: false }, (place) =>
    isDown(place, performance.now()) ? never() : after(30),
  );
  const probes = offers.filter(({ place, at }) => at > 2000 && isDown(place, at));
  assert.deepEqual([probes.length, offers.at(-1)?.place], [1, 0]);
});

test("thousands of sends leave a broken connection at once", async (context) => {
  const { ms } = await play(context, { count: 3000 }, (place) =>
    place === 0 ? Promise.reject(new Error()) : after(30),
  );
  assert(ms <= 50, `${ms} ms`);
});

test("a thousand sends return within a few round trips of an outage", async (context) => {
  const { ms } = await play(context, { gateways: 1 }, async () => {
    const isDown = performance.now() < 10_000;
    await after(200);
    if (isDown) throw new Error();
  });
  assert(ms < 13_500, `${ms} ms`);
});

test("reads begin at the gateway that gave the last promise", async (context) => {
  const { nodes, offers } = await play(context, { gateways: 3, count: 2, gapMs: 500 }, (place) =>
    place < 2 && performance.now() > 400 ? never() : after(30),
  );
  assert.deepEqual([offers.at(-1)?.place, nodes.first], [2, "http://g2.invalid"]);
});

test("a stall of the whole chain is only probed", async (context) => {
  const stalled = (now: number) => (2000 <= now && now < 10_000 ? 10_000 - now : 0);
  const { offers } = await play(context, { count: 2800, gapMs: 5 }, () => after(30 + stalled(performance.now())));
  assert(offers.length < 3100, `${offers.length} offers`);
  assert.equal(offers.at(-1)?.place, 0);
});

test("the wait behind the client's own offers does not count", async (context) => {
  let line = Promise.resolve();
  const { offers } = await play(context, { count: 500 }, () => (line = line.then(() => after(10))));
  assert.equal(offers.length, 500);
});

for (const gateways of [1, 8]) {
  test(`refused sends return within the budget, and quickly once there is room, with ${gateways} gateways`, async (context) => {
    const busy = new NodeError("busy", "overloaded", 100);
    const { ms, offers } = await play(context, { gateways }, () =>
      performance.now() < 10_000 ? Promise.reject(busy) : after(30),
    );
    const refused = offers.filter(({ at }) => at < 10_000).length;
    assert(refused < 1130 && ms < 15_000, `${refused} refusals, ${ms} ms`);
  });
}

test("pauses grow", async (context) => {
  const busy = new NodeError("busy", "overloaded", 100);
  const { offers } = await play(context, { gateways: 1, count: 1 }, () =>
    performance.now() < 8000 ? Promise.reject(busy) : after(30),
  );
  for (const [n, leastMs] of [100, 200, 400, 800, 1600, 2000].entries()) {
    const pauseMs = (offers[n + 1]?.at ?? 0) - (offers[n]?.at ?? 0);
    assert(leastMs <= pauseMs && pauseMs <= 1.5 * leastMs + 10, `${pauseMs} ms after refusal ${n}`);
  }
});

test("large transactions take turns on a slow line, and each one's timeout starts with its turn", async (context) => {
  let [line, longestMs] = [Promise.resolve(), 0];
  const { offers } = await play(context, { count: 64, bytes: 128 << 10, timeoutMs: 10_000 }, async () => {
    const began = performance.now();
    await (line = line.then(() => after(450)));
    longestMs = Math.max(longestMs, performance.now() - began);
  });
  assert(offers.length < 80 && longestMs < 6000, `${offers.length} offers, the longest of ${longestMs} ms`);
});

test("calls to one node take turns, which costs the node no place", async (context) => {
  const [run, seen] = [mockTime(context, 100), { open: 0, most: 0, hosts: new Set<string>() }];
  context.mock.method(globalThis, "fetch", async (url: string) => {
    seen.hosts.add(url);
    seen.most = Math.max(seen.most, ++seen.open);
    await after(200);
    seen.open--;
    return Response.json({ result: statusAt(1) });
  });
  const client = new Client(genesis, ["http://a.invalid", "http://b.invalid"]);
  const { end } = await run(Promise.all(many(200, () => client.status())));
  assert.deepEqual([end, seen.most, seen.hosts.size], ["ok", 16, 1]);
});

test("a wait that is told to wait on costs its gateway no sends", async (context) => {
  const [branch, sentTo] = [new Branch("a"), [] as number[]];
  const gateway = (place: number) =>
    serve(context, {
      tw_promise: () => (place === 0 ? refuse("unknown", 0) : branch.promise(0, "final")),
      tw_submit: () => (sentTo.push(place), branch.promise(0, "saved")),
    });
  const client = new Client(genesis, await Promise.all([0, 1].map(gateway)));
  branch.final = 1;
  await client.submit(transaction("a").bytes, { wait: "final", timeoutMs: 60_000 });
  sentTo.length = 0;
  await client.submit(transaction("a").bytes, { wait: "signed" });
  assert.equal(sentTo[0], 0);
});

test("old waits that keep failing leave turns for a new one", async (context) => {
  const branch = Object.assign(new Branch("abcdefghi"), { final: 9 });
  const tw_promise = async ({ index }: Params) =>
    index === 8 ? branch.promise(index, "final") : after(300).then(() => refuse("ledger_unavailable", 2000));
  const [client, stop] = [new Client(genesis, [await serve(context, { tw_promise })]), new AbortController()];
  const held = (index: number) => preconfirmation(client.verifier, branch.promise(index, "saved") ?? assert.fail());
  for (let index = 0; index < 8; index++) client.wait(held(index), "final", stop).catch(() => undefined);
  await client.wait(held(8), "final", { timeoutMs: 30_000 }).finally(() => stop.abort());
});

test("the paths of a block's fragments come in batches", async (context) => {
  const [run, branch, seen] = [mockTime(context, 100), new Branch("x".repeat(300)), { calls: 0 }];
  const saved = (index: number) => branch.promise(index, "saved") ?? assert.fail();
  const settled = (index: number) =>
    ({ ...saved(index), backing: { block: { block: { value: { settled: 300 } } } } }) as unknown as Evidence;
  const call = <T>(answer: T) => (seen.calls++, after(200).then(() => answer));
  const waits = new Waits((indexes) => call(indexes.map(settled)));
  const wait = (n: number) => waits.share(saved(n), { timeoutMs: 60_000, hasFailed: false }, () => call(settled(n)));
  const { end } = await run(Promise.all(many(300, wait)));
  assert(end === "ok" && seen.calls <= 24, `${seen.calls} calls`);
});

test("expired transactions share the search of the log, and wait out a node's limit", async (context) => {
  const [branch, seen] = [new Branch(), { outcomes: 0, promises: 0 }];
  branch.append(transaction("0", 40), 8);
  branch.append(undefined, 41);
  branch.final = 1;
  const url = await serve(context, {
    ...reads(() => branch),
    tw_promise: ({ index }) => (seen.promises++, after(200).then(() => branch.promise(index, "final"))),
    tw_submit: () => refuse("expired", null),
    tw_outcome: () => (seen.outcomes++ < 2 ? refuse("rate_limited", 0) : { checkpoint: branch.checkpoint() }),
  });
  const client = new Client(genesis, [url]);
  await assert.rejects(client.submit(transaction("1", 40).bytes, { timeoutMs: 60_000 }), ExpiredError);
  const outcomes = await Promise.all(
    many(200, async (n) => (await client.outcome(transaction(`${n}`, 40).bytes)).outcome),
  );
  assert.deepEqual(outcomes, ["ordered", ...many(199, () => "never_ordered")]);
  assert(seen.promises < 100, `${seen.promises} calls`);
});

test("claims take turns at the ledger", async (context) => {
  const [run, client, seen] = [mockTime(context, 100), new Client(genesis, ["http://a.invalid"]), { open: 0, most: 0 }];
  const held = preconfirmation(client.verifier, new Branch("a").promise(0, "saved") ?? assert.fail(), transaction("a"));
  context.mock.method(client, "fate", async () => {
    seen.most = Math.max(seen.most, ++seen.open);
    await after(500);
    seen.open--;
    return { fate: "paid" };
  });
  const { end } = await run(Promise.all(many(40, () => client.claim(held))));
  assert.deepEqual([end, seen.most], ["ok", 4]);
});
