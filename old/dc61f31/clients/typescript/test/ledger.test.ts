/** One node that is behind or lies decides no balance, fate or claim. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";
import { Client, type Evidence, NoAnswerError, parseTransaction } from "@tidewater/client";
import { vectorText } from "@tidewater/testing";

import { bytes32, struct, u64 } from "#internal/codec";
import { tagged } from "#internal/crypto";
import { Block, Item } from "#internal/formats";
import { verifyAnswer } from "#internal/ledger";
import { merkleRoot } from "#internal/merkle";
import { preconfirmation } from "#internal/preconfirmation";
import { slotAt } from "#internal/schedule";

import {
  Branch,
  genesis as mockGenesis,
  ledgerSignatures,
  type Methods,
  mockTime,
  refuse,
  serve,
  statusAt,
} from "./mock.js";

interface Answer {
  block: { value: Block };
  [part: string]: object | string | null;
}
const genesis = vectorText("genesis");
const ledger = JSON.parse(vectorText("ledger")) as {
  fates: { promise: Evidence; result: Answer }[];
  valid: { query: { first: { account?: string } }; result: Answer }[];
  transaction: string;
};
const step = (fate: string) => ledger.fates.find(({ result }) => result.fate === fate) ?? assert.fail();
const { verifier } = new Client(genesis);
const held = preconfirmation(verifier, step("lost").promise, parseTransaction(hexToBytes(ledger.transaction)));

/** The evidence for a fate, as of a block of another height and time. */
function judgement(fate: string, height: number, time_ms: number) {
  const { block, slashings, claim, ...rest } = step(fate).result;
  const value = { ...block.value, height, time_ms };
  const signatures = ledgerSignatures("block", verifier.chain, tagged("block", Block, value));
  const [movedSlashings, movedClaim] = [slashings, claim].map((answer) => ({ ...(answer as object), height }));
  return { ...rest, block: { value, signatures }, slashings: movedSlashings, claim: movedClaim };
}

/** A node whose ledger makes a block for each question, and slashes nobody. */
function refusing(retryAfterMs: number | null): Methods {
  return {
    tw_fate: () => judgement("lost", Math.floor(performance.now() / 100), Date.now()),
    tw_claim: () => refuse("ledger_rejected", retryAfterMs),
  };
}
const down: Methods = {
  tw_fate: () => refuse("ledger_unavailable", 0),
  tw_claim: () => refuse("ledger_unavailable", 0),
};

test("a claim ends as lost once most nodes have tried it and blocks show no stake", async (context) => {
  for (const retryAfterMs of [2000, null]) {
    const urls = [down, refusing(retryAfterMs), refusing(retryAfterMs)].map((node) => serve(context, node));
    const client = new Client(genesis, await Promise.all(urls));
    assert.equal((await client.claim(held, { timeoutMs: 30_000 })).fate, "lost");
  }
});

test("a claim through a single node ends as lost too", async (context) => {
  for (const retryAfterMs of [2000, null]) {
    const client = new Client(genesis, [await serve(context, refusing(retryAfterMs))]);
    assert.equal((await client.claim(held, { timeoutMs: 30_000 })).fate, "lost");
  }
});

test("one node's refusal does not end a claim", async (context) => {
  const urls = await Promise.all([refusing(null), down].map((node) => serve(context, node)));
  await assert.rejects(new Client(genesis, urls).claim(held, { timeoutMs: 3000 }), NoAnswerError);
});

test("a fate comes from the newest block, says if that is stale, and never goes back", async (context) => {
  let newest: object | undefined = judgement("paid", 50, 0);
  const urls = await Promise.all([
    serve(context, { tw_fate: () => judgement("lost", 40, 0) }),
    serve(context, { tw_fate: () => newest ?? refuse("ledger_unavailable", null) }),
  ]);
  const client = new Client(genesis, urls);
  const ask = () => client.fate(held).then(({ fate, height, stale }) => [fate, height, stale]);
  assert.deepEqual(await ask(), ["paid", 50, true]);
  newest = judgement("paid", 51, Date.now() + 60_000);
  assert.deepEqual(await ask(), ["paid", 51, false]);
  newest = undefined;
  await assert.rejects(client.fate(held, { timeoutMs: 1000 }), NoAnswerError);
});

/** Sends the calls for the genesis file's gateways to the URL that `to` gives. With none, they are out of reach. */
function redirectGateways(context: TestContext, to: () => string | undefined = () => undefined) {
  const [real, apis] = [fetch, verifier.genesis.gateways.map(({ api }) => api)];
  context.mock.method(globalThis, "fetch", (url: string, options: RequestInit) => {
    const target = apis.includes(url) ? to() : url;
    return target === undefined ? Promise.reject(new TypeError("out of reach")) : real(target, options);
  });
}

test("a balance from an old block needs a second node", async (context) => {
  redirectGateways(context);
  const { query, result } = ledger.valid.find(({ query }) => query.first.account) ?? assert.fail();
  const key = query.first.account ?? "";
  const tw_status = () => statusAt(slotAt(verifier.genesis, Date.now()));
  const methods = { tw_ledger: () => result, tw_status, tw_submit: () => refuse("not_a_gateway", null) };
  const urls = await Promise.all([0, 1].map(() => serve(context, methods)));
  await assert.rejects(new Client(genesis, urls.slice(1)).balance(key), NoAnswerError);
  assert((await new Client(genesis, urls).balance(key)) > 0n);
});

/** The ledger's answer on an account, from a block of slot 1. The client's clock is 80 s later. */
function answerOfSlotOne(context: TestContext) {
  const { query, result } = ledger.valid.find(({ query }) => query.first.account) ?? assert.fail();
  const [key, { genesis, chain }] = [query.first.account ?? "", new Client(mockGenesis).verifier];
  const { tip } = result.block.value;
  const value = {
    ...result.block.value,
    time_ms: genesis.time_ms,
    tip: { ...tip, position: { slot: 1, sequence: 0 } },
  };
  const block = { value, signatures: ledgerSignatures("block", chain, tagged("block", Block, value)) };
  context.mock.method(Date, "now", () => genesis.time_ms + 80_000);
  return { key, answer: { ...result, block } };
}

test("a client of one node tells its own fast clock from a node that replays the past", async (context) => {
  const { key, answer } = answerOfSlotOne(context);
  let probes = 0;
  redirectGateways(context);
  /** It shows that block and a clock to match, and has transactions saved in `slot`. */
  const node = (slot?: number) =>
    serve(context, {
      tw_ledger: () => answer,
      tw_status: () => statusAt(1),
      tw_submit: ({ transaction }) => {
        const branch = new Branch();
        probes++;
        branch.append(parseTransaction(hexToBytes(transaction)), slot ?? refuse("not_a_gateway", null));
        return branch.promise(0, "saved");
      },
    });
  const balance = async (...urls: Promise<string>[]) => new Client(mockGenesis, await Promise.all(urls)).balance(key);
  assert((await balance(node(1))) > 0n);
  const busy = new Client(mockGenesis, [await node(1)]);
  await Promise.all([1, 2, 3, 4, 5].map(() => busy.balance(key)));
  assert.equal(probes, 2, "calls at once share one proof");
  await assert.rejects(balance(node(20)), NoAnswerError);
  await assert.rejects(balance(node()), NoAnswerError);
  const down = serve(context, { tw_ledger: () => refuse("ledger_unavailable", null) });
  await assert.rejects(balance(node(1), down), NoAnswerError);
});

test("a client of one follower has the gateways tell its fast clock from a replay", async (context) => {
  const { key, answer } = answerOfSlotOne(context);
  const follower = await serve(context, {
    tw_ledger: () => answer,
    tw_status: () => statusAt(1),
    tw_submit: () => refuse("not_a_gateway", null),
  });
  let slot = 1;
  const gateway = await serve(context, {
    tw_ledger: () => refuse("ledger_unavailable", null),
    tw_submit: ({ transaction }) => {
      const branch = new Branch();
      return branch.promise(branch.append(parseTransaction(hexToBytes(transaction)), slot), "saved");
    },
  });
  redirectGateways(context, () => gateway);
  assert((await new Client(mockGenesis, [follower]).balance(key)) > 0n);
  slot = 20;
  await assert.rejects(new Client(mockGenesis, [follower]).balance(key), NoAnswerError);
});

test("a client of one node with a fast clock asks two gateways, and writes nothing", async (context) => {
  const { key, answer } = answerOfSlotOne(context);
  let writes = 0;
  const url = await serve(context, {
    tw_ledger: () => answer,
    tw_status: () => statusAt(1),
    tw_submit: () => (writes++, refuse("not_admitted", null)),
  });
  let inReach = Infinity;
  redirectGateways(context, () => (inReach-- > 0 ? url : undefined));
  assert((await new Client(mockGenesis, [url]).balance(key)) > 0n);
  assert.equal(writes, 0);
  inReach = 1;
  await assert.rejects(new Client(mockGenesis, [url]).balance(key), NoAnswerError);
});

test("the steps of a balance share its timeout", async (context) => {
  const [{ key, answer }, run] = [answerOfSlotOne(context), mockTime(context, 100)];
  let answered: Record<string, unknown> = {};
  context.mock.method(globalThis, "fetch", (url: string, { body }: { body: string }) => {
    const result = url.includes("a.invalid") && answered[(JSON.parse(body) as { method: string }).method];
    return new Promise((resolve) => result && setTimeout(() => resolve(Response.json({ result })), 1000));
  });
  for (answered of [{}, { tw_ledger: answer }, { tw_ledger: answer, tw_status: statusAt(1) }]) {
    const client = new Client(mockGenesis, ["http://a.invalid"]);
    assert.deepEqual(await run(client.balance(key, { timeoutMs: 8000 })), { end: "failed", ms: 8000 });
  }
});

test("a block from before the genesis time is not overdue until after that time", async (context) => {
  const { time_ms, block_ms } = verifier.genesis;
  const url = await serve(context, { tw_fate: () => judgement("lost", 1, time_ms - 600_000) });
  let now = time_ms - 60_000;
  context.mock.method(Date, "now", () => now);
  const isStale = async () => (await new Client(genesis, [url]).fate(held)).stale;
  assert.equal(await isStale(), false);
  now = time_ms + block_ms + 5001;
  assert.equal(await isStale(), true);
});

test("the pages of a query have each item once", () => {
  const keys = Array.from({ length: 4097 }, (_, number) => number.toString(16).padStart(64, "0"));
  const all = keys.map((key) => Item.read({ account: { key, balance: 1, nonce: 0, last_order: key } }));
  const [hashes, count] = [all.map((item) => tagged("item", Item, item)), all.length];
  const state_root = tagged("state", struct({ count: u64, root: bytes32 }), { count, root: merkleRoot(hashes) });
  const block = { ...step("lost").result.block.value, state_root };
  const query = { first: { account: "00".repeat(32) }, last: { account: "ff".repeat(32) } };
  const answer = { height: block.height, count, offset: 0, items: all.slice(0, 4096), path: hashes.slice(4096) };
  const { items, more } = verifyAnswer(block, query, answer);
  assert.deepEqual(more, { account: keys[items.length] });
});
