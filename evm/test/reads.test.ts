/** Each read gives the right answer for the very block that it names, or says that it cannot. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Devnet, until } from "@tidewater/testing";
import {
  concat,
  createPublicClient,
  type Hex,
  http,
  keccak256,
  pad,
  serializeTransaction,
  toHex,
  zeroHash,
} from "viem";

import { Copy } from "./copy.js";
import { type Block, Engine } from "./engine.js";
import { PATIENCE_MS } from "./programs.js";
import { CONTRACT, FIRST, type Kind, misreads, SENDER, type Verdict } from "./reads.js";
import { call, payment, range, unfunded } from "./wallet.js";

const GONE: Partial<Record<Kind, Verdict[]>> = { state: ["error"], block: ["null"], range: ["error"] };

test("reads of a block that is unknown, replaced or old", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const [parent, block] = [await engine.add(), await engine.add(FIRST)];
  const check = (name: string, allowed: Parameters<typeof misreads>[2]) =>
    t.test(name, async () => assert.deepEqual(await misreads(engine.url, block, allowed), []));
  await check("at the head", () => ["right"]);

  await engine.choose(parent.hash);
  await check("beyond the head", (kind) => GONE[kind]);
  await engine.add(await payment(SENDER, CONTRACT, 0, { value: 9n }));
  await check("replaced by another", (kind, isByNumber) => (isByNumber ? undefined : GONE[kind]));

  await engine.choose(block.hash);
  for (let nonce = 1; nonce <= 128; nonce++) await engine.add(await payment(SENDER, CONTRACT, nonce));
  await check("128 blocks back", () => ["right"]);
  for (let nonce = 129; nonce <= 131; nonce++) {
    await engine.add(await payment(SENDER, CONTRACT, nonce));
    await check(`${nonce} blocks back`, (kind) => [kind === "state" ? "error" : "right"]);
  }
});

test("prices and tips are those that were paid", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const legacy = { chainId: 1337, to: CONTRACT, nonce: 1, gas: 21_000n, gasPrice: 875_000_009n };
  const { hash } = await engine.add(FIRST, await SENDER.signTransaction(legacy));
  const get = (method: string, ...params: unknown[]) => call<Record<string, unknown>>(engine.url, method, ...params);
  const prices = [
    (await get("eth_getTransactionReceipt", keccak256(FIRST))).effectiveGasPrice,
    (await get("eth_getTransactionByHash", keccak256(FIRST))).gasPrice,
    (await get("eth_getTransactionByBlockHashAndIndex", hash, "0x0")).gasPrice,
    ((await get("eth_getBlockByHash", hash, true)).transactions as { gasPrice: Hex }[])[0]?.gasPrice,
  ];
  assert.deepEqual(prices.map(Number), Array(4).fill(875_000_005));
  // The creation has used four fifths of the block's gas.
  const { reward } = await get("eth_feeHistory", "0x1", "latest", [0, 70, 90, 100]);
  assert.deepEqual(reward, [["0x5", "0x5", "0x9", "0x9"]]);
});

test("one high tip changes no advice, and a small balance gets an estimate", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const advice = async (method: string) => Number(await call(engine.url, method));
  const [from, tip, high] = [unfunded().address, await advice("eth_maxPriorityFeePerGas"), 10n ** 14n];
  await engine.add(await payment(SENDER, from, 0, { value: high, maxFeePerGas: high, maxPriorityFeePerGas: high }));
  await t.test("the advice", async () => {
    assert.deepEqual([await advice("eth_maxPriorityFeePerGas"), await advice("eth_gasPrice")], [tip, 875e6 + tip]);
  });
  await t.test("the estimate", async () => {
    const trial = { from, to: SENDER.address, value: "0x1", maxFeePerGas: toHex(2e9) };
    assert(Number(await call(engine.url, "eth_estimateGas", trial)) < 22_000);
    await assert.rejects(call(engine.url, "eth_estimateGas", { ...trial, value: toHex(high) }), /insufficient funds/);
  });
});

test("a contract can be a call's sender, and reads its block's own gas limit", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  // It gives the block's gas limit, the size of its caller's code, and the gas that it has left.
  const data = "0x70455f52333b6020525a60405260605ff3005f526011600ff3";
  await engine.add(await payment(SENDER, CONTRACT, 0, { to: null, data, gas: 100_000n }));
  const { gasLimit } = await call<{ gasLimit: Hex }>(engine.url, "eth_getBlockByNumber", "latest", false);
  const trial = { from: CONTRACT, to: CONTRACT };
  const output = await call<Hex>(engine.url, "eth_call", { ...trial, gas: toHex(2n ** 62n) });
  const [limit, size, left = Infinity] = range(3).map((word) => parseInt(output.slice(2 + 64 * word).slice(0, 64), 16));
  assert.deepEqual([limit, size, left < Math.max(50e6, Number(gasLimit))], [Number(gasLimit), 17, true]);
  const gas = await call<Hex>(engine.url, "eth_estimateGas", trial);
  assert.deepEqual(await call(engine.url, "eth_createAccessList", trial), { accessList: [], gasUsed: gas });
  await assert.rejects(call(engine.url, "eth_call", { ...trial, gas: toHex(Number(gas) - 1) }), /out of gas/i);
});

test("calls for the next block run in that block's context", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  // As a Uniswap pair does, it stores the time in its first call of each block.
  const data = "0x6b425f5414600a57425f555b005f52600c6014f3";
  await engine.add(await payment(SENDER, CONTRACT, 0, { to: null, data, gas: 100_000n }));
  await engine.add(await payment(SENDER, CONTRACT, 1, { gas: 100_000n }));
  const [trial, tags] = [{ from: SENDER.address, to: CONTRACT }, [[], ["latest"], ["pending"]]];
  const estimates = await Promise.all(tags.map((tag) => call<Hex>(engine.url, "eth_estimateGas", trial, ...tag)));
  const listed = await call<{ gasUsed: Hex }>(engine.url, "eth_createAccessList", trial, "latest");
  // It gives its block's number, time and base fee, and its parent's hash.
  const context = {
    ...trial,
    to: null,
    data: "0x435f524260205248604052600143034060605260805ff3",
    gasPrice: toHex(2e9),
  };
  const seen = (tag: string) => call<Hex>(engine.url, "eth_call", context, tag);
  const [latest, pending] = [await seen("latest"), await seen("pending")];

  const raw = await payment(SENDER, CONTRACT, 2, { gas: BigInt(Math.min(...estimates.map(Number))) });
  engine.time++;
  const { number } = await engine.add(raw);
  const receipt = await call<{ status: Hex; gasUsed: Hex }>(engine.url, "eth_getTransactionReceipt", keccak256(raw));
  assert.equal(receipt.status, "0x1");
  assert(Math.abs(Number(listed.gasUsed) - Number(receipt.gasUsed)) < 2_500);
  const contextOf = async (height: number) => {
    const block = await call<Record<string, Hex>>(engine.url, "eth_getBlockByNumber", toHex(height), false);
    return concat(["number", "timestamp", "baseFeePerGas", "parentHash"].map((field) => pad(block[field] ?? "0x")));
  };
  assert.deepEqual([latest, pending], [await contextOf(Number(number) - 1), await contextOf(Number(number))]);
});

test("gas is enough for a block that comes late, and a near deadline fails no estimate", async (t) => {
  // After the time 6, the first stores the time and the second reverts.
  for (const [late, status] of [
    ["425f55", "0x1"],
    ["5f5ffd", "0x0"],
  ]) {
    const engine = await Engine.start();
    t.after(() => engine.stop());
    const data: Hex = `0x6c42600610600857005b${late}005f52600d6013f3`;
    await engine.add(await payment(SENDER, CONTRACT, 0, { to: null, data, gas: 100_000n }));
    const gas = await call<Hex>(engine.url, "eth_estimateGas", { from: SENDER.address, to: CONTRACT });
    const raw = await payment(SENDER, CONTRACT, 1, { gas: BigInt(gas) });
    engine.time += 9;
    await engine.add(raw);
    assert.equal((await call<{ status: Hex }>(engine.url, "eth_getTransactionReceipt", keccak256(raw))).status, status);
  }
});

test("a transaction of each type reads back as it was signed", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const [terms, price] = [{ to: CONTRACT, gas: 99_000n, data: "0x01" } as const, 2_000_000_000n];
  const accessList = [{ address: CONTRACT, storageKeys: [zeroHash] }];
  const authorization = await unfunded().signAuthorization?.({ address: CONTRACT, chainId: 1337, nonce: 0 });
  assert(authorization);
  const raws = await Promise.all([
    SENDER.signTransaction({ ...terms, nonce: 0, gasPrice: price }),
    SENDER.signTransaction({ ...terms, nonce: 1, gasPrice: price, chainId: 1337 }),
    SENDER.signTransaction({ ...terms, nonce: 2, gasPrice: price, chainId: 1337, accessList }),
    SENDER.signTransaction({ ...terms, nonce: 3, maxFeePerGas: price, chainId: 1337, accessList }),
    SENDER.signTransaction({
      ...terms,
      nonce: 4,
      maxFeePerGas: price,
      chainId: 1337,
      authorizationList: [authorization],
    }),
  ]);
  await engine.add(...raws);
  const client = createPublicClient({ transport: http(engine.url, { timeout: PATIENCE_MS }) });
  const { transactions } = await client.getBlock({ includeTransactions: true });
  const signed = transactions.map(({ input, r, s, v, ...fields }) =>
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- a legacy transaction has only `v`
    serializeTransaction({ ...fields, data: input }, { r, s, v }),
  );
  assert.deepEqual(signed, raws);
  assert.equal(transactions[0]?.chainId, undefined);
});

test("reads through an adapter that is not at the log's end", async (t) => {
  const devnet = await Devnet.start();
  const follower = devnet.node("follower");
  const copy = await Copy.start(devnet, "copy", follower.api);
  t.after(() => copy.stop().then(() => devnet.stop()));
  await copy.ready();
  const { blockNumber } = await call<{ blockNumber: Hex }>(copy.url, "eth_sendRawTransactionSync", FIRST);
  const block = await call<Block>(copy.url, "eth_getBlockByNumber", blockNumber, false);
  const isPast = async () => Number(await call(copy.url, "eth_blockNumber")) > Number(block.number) + 1;
  await until("two more blocks", isPast, PATIENCE_MS);

  const isReady = async () => (await fetch(`${copy.url}/readyz`)).ok;
  const preconfirmation = () => call(copy.url, "tw_getPreconfirmation", keccak256(FIRST)).catch(() => "error");
  const check = async (...verdicts: Verdict[]) => {
    const [wrong, promise] = await Promise.all([misreads(copy.url, block, () => verdicts), preconfirmation()]);
    assert.deepEqual(wrong, []);
    assert.notEqual(promise, null);
  };
  const checkUnready = async () => {
    await until("the adapter to notice", async () => !(await isReady()), PATIENCE_MS);
    assert.notEqual(await call(copy.url, "eth_syncing"), false);
    assert.equal(await call(copy.url, "eth_chainId"), "0x539");
    const sent = call(copy.url, "eth_sendRawTransaction", await payment(SENDER, CONTRACT, 1));
    const [wrong] = await Promise.all([misreads(copy.url, block, () => ["error"]), assert.rejects(sent, /caught up/)]);
    assert.deepEqual(wrong, []);
  };

  await t.test("its engine replays", async () => {
    await copy.engine.stop();
    copy.loseDisk();
    await copy.startEngine();
    do await check("right", "error");
    while (!(await isReady()));
    await check("right");
  });

  await t.test("its node is silent, and comes back", async () => {
    process.kill(follower.pid, "SIGSTOP");
    await checkUnready().finally(() => process.kill(follower.pid, "SIGCONT"));
    await copy.ready();
    await check("right");
  });

  await t.test("its engine hangs", async () => {
    copy.engine.signal("SIGSTOP");
    const refusal = () => call(copy.url, "eth_blockNumber").then(() => "", String);
    assert.match(await until("a read to fail", refusal, PATIENCE_MS), /caught up/);
    await assert.rejects(call(copy.url, "eth_syncing"), /caught up/);
    copy.engine.signal("SIGCONT");
    await copy.ready();
  });

  await t.test("a poll that a hung engine holds up fails, and loses no log", { timeout: 60_000 }, async (t) => {
    const logs = await call<unknown[]>(copy.url, "eth_getLogs", { fromBlock: "0x0" });
    const filter = await call(copy.url, "eth_newFilter", { fromBlock: "0x0" });
    copy.engine.signal("SIGSTOP");
    t.after(() => copy.engine.signal("SIGCONT"));
    await assert.rejects(call(copy.url, "eth_getFilterChanges", filter), /caught up/);
    copy.engine.signal("SIGCONT");
    await copy.ready();
    assert(logs.length > 0);
    assert.deepEqual(await call(copy.url, "eth_getFilterChanges", filter), logs);
  });

  await t.test("its node is dead", async () => {
    process.kill(follower.pid, "SIGKILL");
    await checkUnready();
  });

  await t.test("both programs handle SIGTERM, as the first process of a container must", async () => {
    await Promise.all([copy.adapter.stop("SIGTERM"), copy.engine.stop("SIGTERM")]);
    assert.deepEqual([copy.adapter.exitCode, copy.engine.exitCode], [0, 0]);
  });
});
