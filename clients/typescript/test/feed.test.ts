import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import {
  Client,
  type FeedEvent,
  type FeedOptions,
  InvalidError,
  LostCursorError,
  NoAnswerError,
} from "@tidewater/client";

import { epochs, FeedChain, genesis, type Twists } from "./feed-node.js";

function word(event: FeedEvent): string {
  if (event.event === "slot") return `[${event.slot}@${event.timeMs}^${event.ledgerHeight}`;
  if (event.event === "message") return `m${event.number}`;
  if (event.event === "fragment") return `+${event.entries.length}`;
  return event.event === "slot_closed" ? `${event.slot}]` : `${event.event}:${event.length}`;
}

/** Gives a function that checks the next events against their words, and returns them. */
function open(context: TestContext, urls: string[], options: FeedOptions = {}) {
  const feed = new Client(genesis, urls).feed({ signal: AbortSignal.timeout(30_000), ...options });
  context.after(() => feed.return());
  return async (words: string): Promise<FeedEvent[]> => {
    const events: FeedEvent[] = [];
    for (const expected of words.split(" ")) {
      const event = (await feed.next()).value ?? assert.fail(`no ${expected} has come`);
      assert.equal(word(event), expected, `${word(event)} after ${events.length} of ${words}`);
      events.push(event);
    }
    return events;
  };
}

const USUAL = "[1@10^0 +2 +0 1] [2@30^1 m0 m1 +1 2] [5@40^4 m2 m3 m4 +3 5]";

/** A slot that closes, one that is taken over, and one that brings the messages of several blocks. */
function usual(): FeedChain {
  const chain = new FeedChain();
  chain.save(1, 2);
  chain.save(1, 0, true);
  chain.settle(2);
  chain.save(2, 1);
  for (const messages of [1, 0, 2]) chain.settle(messages);
  chain.save(5, 3, true);
  chain.finalize();
  return chain;
}

test("a live reader hears of each step with no further entry", async (context) => {
  const chain = new FeedChain();
  const expect = open(context, [await chain.serve(context)]);
  chain.save(1, 1);
  await expect("[1@10^0 +1");
  chain.save(1, 0, true);
  const [, closed] = await expect("+0 1]");
  chain.settle(1);
  for (const { cursor } of await expect("final:1 settled:1")) assert.equal(cursor, closed?.cursor);
  chain.save(2, 0);
  const [, message] = await expect("[2@30^1 m0 +0");
  assert.deepEqual(message?.event === "message" && [message.amount, message.payload], [5n, Uint8Array.of(7)]);
});

test("a reader resumes after any event", async (context) => {
  const urls = [await usual().serve(context)];
  const all = await open(context, urls)(`${USUAL} final:6`);
  for (const [place, { cursor: after }] of all.slice(0, -1).entries()) {
    const rest = all.slice(place + 1);
    assert.deepEqual(await open(context, urls, { after })(rest.map(word).join(" ")), rest);
  }
  assert.throws(() => new Client(genesis, urls).feed({ after: all[0]?.cursor.slice(0, -1) }), InvalidError);
});

test("the verifier has the epoch of each slot that is given, also if one page spans several", async (context) => {
  const [chain, given] = [new FeedChain(), [] as number[]];
  for (const { first_slot } of epochs) chain.save(first_slot, 0, true);
  chain.finalize();
  const client = new Client(genesis, [await chain.serve(context)]);
  for await (const event of client.feed({ signal: AbortSignal.timeout(30_000) })) {
    if (event.event === "slot") given.push(client.verifier.epoch(event.slot).number);
    if (event.event === "final") break;
  }
  assert.deepEqual(given, [1, 2, 3, 4, 5]);
});

test("a rewind keeps what is final, and a reader of the final level sees none", async (context) => {
  const chain = new FeedChain();
  const urls = [await chain.serve(context)];
  const [expect, kept] = [open(context, urls), chain.save(1, 2)];
  chain.save(1, 3, true);
  const patient = open(context, urls, { level: "final" })("[1@10^0 +2 1] [2@20^0 +1 final:3");
  const [, reached] = await expect("[1@10^0 +2 +3 1]");
  chain.takeOver(kept, 2);
  const [, rewind] = await expect("final:2 rewind:2 1] [2@20^0 +1 final:3");
  assert.equal(rewind?.cursor, reached?.cursor);
  await patient;
});

test("a cursor that has lost meanwhile rewinds to the block before, or is refused", async (context) => {
  const chain = usual();
  const [urls, before] = [[await chain.serve(context)], chain.tip];
  const expect = open(context, urls);
  const [closed] = (await expect(`${USUAL} final:6 settled:3`)).slice(-3);
  chain.save(40, 2);
  chain.save(41, 1);
  // Receipts cover one slot, so only a checkpoint lets this node show both.
  chain.finalize();
  const [, lost, , , deeper] = await expect("[40@50^4 +2 40] [41@60^4 +1");
  chain.takeOver(before, 42);
  const [rewind] = await open(context, urls, { after: lost?.cursor })("rewind:6 [42@50^4 +1 final:7");
  assert.equal(rewind?.cursor, closed?.cursor);
  await assert.rejects(open(context, urls, { after: deeper?.cursor })("nothing"), LostCursorError);
});

test("a running reader is told that a sign-off has replaced what was final", async (context) => {
  const chain = new FeedChain();
  const start = chain.tip;
  chain.takeOver(start, 1);
  const expect = open(context, [await chain.serve(context)]);
  await expect("[1@10^0 +1 final:1");
  chain.takeOver(start, 3);
  await assert.rejects(expect("nothing"), LostCursorError);
});

test("a lying node changes nothing that a reader gets", async (context) => {
  const chain = usual();
  const lies: Twists[] = [
    { page: ({ raises }) => raises.splice(0) },
    { page: ({ raises }) => raises.map(({ value }) => delete value.queue) },
    { page: ({ page }) => page?.fragments.shift() },
    { page: ({ page }) => page?.fragments.splice(1, 1) },
    { page: ({ page }) => page?.fragments[0]?.transactions.reverse() },
    { page: ({ page }) => page && (page.backing = "none") },
    { messages: ({ messages }) => messages.map((message) => message.amount++) },
    { messages: ({ messages }) => messages.shift() },
    { messages: ({ messages }) => messages.reverse() },
  ];
  const onError = (error: Error) => assert.fail(error);
  for (const urls of await Promise.all(
    lies.map((lie) => Promise.all([chain.serve(context, lie), chain.serve(context)])),
  )) {
    await assert.rejects(open(context, urls, { onError })(USUAL), NoAnswerError);
    await open(context, urls)(USUAL);
  }
});

test("a node that trickles along a branch that has lost is found out", async (context) => {
  const [loser, winner] = [new FeedChain(), new FeedChain()];
  winner.takeOver(winner.tip, 2);
  const urls = [await loser.serve(context, { page: () => loser.save(1, 0) }), await winner.serve(context)];
  loser.save(1, 0);
  const words: string[] = [];
  for await (const event of new Client(genesis, urls).feed({ signal: AbortSignal.timeout(30_000) }))
    if (words.push(word(event)) && event.event === "final") break;
  assert.match(words.join(" "), /^\[1@10\^0( \+0)+ rewind:0 \[2@10\^0 \+1 final:1$/);
});

test("a feed that no node brings further says so", async (context) => {
  let [now, polls] = [0, 0];
  context.mock.method(performance, "now", () => now);
  const url = await usual().serve(context, {
    page: (page) => {
      Object.assign(page, { page: null, checkpoint: null, settled: null });
      now = 25_000 * ++polls;
    },
  });
  const onError = (error: Error) => assert.fail(error);
  const feed = new Client(genesis, [url]).feed({ onError, signal: AbortSignal.timeout(30_000) });
  await assert.rejects(feed.next(), /no node brings the feed any further/);
  assert.equal(polls, 3);
});
