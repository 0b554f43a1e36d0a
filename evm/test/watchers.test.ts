/** Stock watchers see each event once, and learn of one that a rewind has removed. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { until } from "@tidewater/testing";
import { JsonRpcProvider, type Log, type LogParams } from "ethers";
import { createPublicClient, getContractAddress, type Hex, http, keccak256, toHex, zeroAddress, zeroHash } from "viem";
import { watchEvent } from "viem/actions";

import { Engine } from "./engine.js";
import { PATIENCE_MS } from "./programs.js";
import { call, creation, funded, payment, range } from "./wallet.js";

const raws = await Promise.all([creation(funded(0), 0), creation(funded(0), 1), creation(funded(0), 2)]);
const hashes: string[] = raws.map((raw) => keccak256(raw));

/** Such as "+0" for the first creation's event, and "-0" for its removal. */
const name = (log: Pick<Log, "removed" | "transactionHash">) =>
  `${log.removed ? "-" : "+"}${hashes.indexOf(log.transactionHash)}`;

test("viem and ethers follow events through a rewind", async (t) => {
  const engine = await Engine.start();
  const address = range(3).map((nonce) => getContractAddress({ from: funded(0).address, nonce: BigInt(nonce) }));
  const [byViem, byEthers]: [string[], string[]] = [[], []];
  const transport = http(engine.url, { timeout: PATIENCE_MS });
  // Viem does not wait for its filter to be dropped, so that call could find the engine gone.
  const viem = createPublicClient({ transport, pollingInterval: 20 }).extend(() => ({
    uninstallFilter: () => Promise.resolve(true),
  }));
  const unwatch = watchEvent(viem, { address, fromBlock: 1n, onLogs: (logs) => byViem.push(...logs.map(name)) });
  const ethers = new JsonRpcProvider(engine.url, undefined, { pollingInterval: 20 });
  t.after(async () => {
    unwatch();
    ethers.destroy();
    // A poll that was under way subscribes again, and its timer would keep the process alive.
    ethers.pause();
    await engine.stop();
  });
  let isWatching = false;
  await ethers.on("debug", (event) => (isWatching ||= JSON.stringify(event).includes("eth_getFilterChanges")));
  await ethers.on({ address }, (log: Log) => {
    byEthers.push(name(log));
    // Ethers emits a removal under the whole log, which its own `log.removedEvent()` does not match.
    const removal = { orphan: "drop-log", log: { ...(log.toJSON() as LogParams), removed: true } } as const;
    void ethers.on(removal, (removed: Log) => byEthers.push(name(removed)));
  });
  await until("ethers' filter", () => isWatching, PATIENCE_MS);

  // Ethers polls only when the chain grows.
  const hear = (last: string) => {
    const isHeard = async () => {
      await engine.add();
      await sleep(250);
      return byViem.includes(last) && byEthers.includes(last);
    };
    return until(last, isHeard, PATIENCE_MS);
  };
  const kept = await engine.add(raws[0]);
  await engine.add(raws[1]);
  await hear("+1");
  await engine.choose(kept.hash);
  await hear("-1");
  await engine.add(raws[1], raws[2]);
  await hear("+2");
  assert.deepEqual([byViem, byEthers], Array(2).fill(["+0", "+1", "-1", "+1", "+2"]));
});

test("viem hears each event once from engines that are taken in turn, and after one has gone", async (t) => {
  const engines = await Promise.all(range(2).map(() => Engine.start()));
  let [serving, turn, polls] = [engines, 0, 0];
  const balancer = createServer((asked, answer) => {
    const passed = request(serving[turn++ % serving.length]?.url ?? "", { method: "POST" }, (said) =>
      said.pipe(answer),
    );
    asked.on("data", (body) => (polls += Number(String(body).includes("eth_getFilterChanges"))));
    asked.pipe(passed).on("error", () => answer.destroy());
  });
  await once(balancer.listen(0, "127.0.0.1"), "listening");
  const transport = http(`http://127.0.0.1:${(balancer.address() as AddressInfo).port}`, { timeout: PATIENCE_MS });
  const viem = createPublicClient({ transport, pollingInterval: 20 }).extend(() => ({
    uninstallFilter: () => Promise.resolve(true),
  }));
  const heard: string[] = [];
  const unwatch = watchEvent(viem, { onLogs: (logs) => heard.push(...logs.map(name)) });
  t.after(async () => {
    unwatch();
    balancer.close().closeAllConnections();
    await Promise.all(engines.map((engine) => engine.stop()));
  });
  const add = (...block: Hex[]) => Promise.all(engines.map((engine) => engine.add(...block)));
  const hear = (count: number) => until("an event", () => heard.length >= count, PATIENCE_MS);
  await until("a poll", () => polls > 0, PATIENCE_MS);
  await add(raws[0]);
  await hear(1);
  // Viem has asked the first engine for the height, and the second for the filter.
  serving = engines.slice(0, 1);
  await add(raws[1]);
  for (let block = 0; block < 30; block++) await add();
  await hear(2);
  await add(raws[2]);
  await hear(3);
  assert.deepEqual(heard, ["+0", "+1", "+2"]);
});

test("a filter keeps to its blocks", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const first = await engine.add(raws[0]);
  const ranges = [{}, { fromBlock: "0x0" }, { fromBlock: "0x1", toBlock: "0x2" }, { fromBlock: "0x3" }];
  const ids = await Promise.all(ranges.map((each) => call<Hex>(engine.url, "eth_newFilter", each)));
  const poll = async (id: Hex) => (await call<Log[]>(engine.url, "eth_getFilterChanges", id)).map(name).join("");
  await engine.add(raws[1]);
  await engine.add(raws[2]);
  assert.deepEqual(await Promise.all(ids.map(poll)), ["+1+2", "+0+1+2", "+0+1", "+2"]);
  assert.deepEqual(await Promise.all(ids.map(poll)), ["", "", "", ""]);

  await engine.choose(first.hash);
  await engine.add();
  await engine.add(raws[1]);
  assert.deepEqual(await Promise.all(ids.map(poll)), ["-2-1+1", "-2-1+1", "-1", "-2+1"]);

  for (const id of ids) {
    assert.equal(await call(engine.url, "eth_uninstallFilter", id), true);
    await assert.rejects(poll(id), { code: -32000, message: /filter not found/ });
  }
  await assert.rejects(call(engine.url, "eth_newFilter", { address: "0x1" }), /address/);
});

test("a filter outlasts its engine's restarts", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const id = await call<Hex>(engine.url, "eth_newFilter", {});
  const poll = async () => (await call<Log[]>(engine.url, "eth_getFilterChanges", id)).map(name).join("");
  // A kill can lose the last block.
  const addAndRestart = (raw: Hex) => {
    const isKept = async () => {
      const { hash } = await engine.add(raw);
      await engine.restart();
      return (await engine.head()).hash === hash;
    };
    return until("a block to be kept", isKept, PATIENCE_MS);
  };
  await addAndRestart(raws[0]);
  assert.equal(await poll(), "+0");
  await addAndRestart(raws[1]);
  assert.equal(await poll(), "+1");
  await call(engine.url, "eth_uninstallFilter", id);
  await engine.restart();
  await assert.rejects(poll(), /filter not found/);
});

test("many logs come in parts", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  // The first logs 6,000 times, and the second logs a million bytes.
  const [many, large] = ["0x6117705b5f5fa0600190038060035700", "0x620f42405fa0"] as const;
  const blocks = [[many], [many], [many, many], Array<Hex>(6).fill(large), Array<Hex>(6).fill(large)];
  let nonce = 0;
  for (const codes of blocks) {
    const sign = (data: Hex) => payment(funded(0), zeroAddress, nonce++, { to: null, data, gas: 16_000_000n });
    await engine.add(...(await Promise.all(codes.map(sign))));
  }
  const count = async (first: number, last: number, topics: Hex[] = []) =>
    (await call<unknown[]>(engine.url, "eth_getLogs", { fromBlock: toHex(first), toBlock: toHex(last), topics }))
      .length;

  await t.test("a query that finds too much is told which range to try, and one block is always served", async () => {
    await assert.rejects(count(0, 5), { code: -32005, message: /more than 10000 results.* range \[0x0, 0x1\]/ });
    await assert.rejects(count(4, 5), { code: -32005, message: /range \[0x4, 0x4\]/ });
    assert.deepEqual([await count(0, 1), await count(3, 3), await count(0, 5, [zeroHash])], [6_000, 12_000, 0]);
  });

  await t.test("a filter leaves the rest to its next polls", async () => {
    const [filter, counts] = [await call(engine.url, "eth_newFilter", { fromBlock: "0x0" }), [] as number[]];
    while (counts.at(-1) !== 0) counts.push((await call<unknown[]>(engine.url, "eth_getFilterChanges", filter)).length);
    assert.deepEqual(counts, [6_000, 6_000, 12_000, 6, 6, 0]);
  });
});

test("no answer has all logs of a flooded block, and a filter gives and removes them in parts", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  // Each logs a million bytes, and an answer has room for 33 of those.
  const terms = { to: null, data: "0x620f42405fa0", gas: 16_000_000n } as const;
  const flood = await Promise.all(range(40).map((nonce) => payment(funded(0), zeroAddress, nonce, terms)));
  const [before, filter] = [await engine.add(), await call(engine.url, "eth_newFilter", {})];
  const refusal = { code: -32005, message: /block 0x2 alone/ };
  await engine.open();
  await engine.extend(...flood);
  await assert.rejects(call(engine.url, "eth_getLogs", { fromBlock: "pending", toBlock: "pending" }), refusal);
  await assert.rejects(call(engine.url, "eth_getBlockReceipts", "pending"), refusal);
  const { hash: blockHash } = await engine.close();
  for (const query of [{ fromBlock: "0x0" }, { blockHash }])
    await assert.rejects(call(engine.url, "eth_getLogs", query), refusal);
  await assert.rejects(call(engine.url, "eth_getBlockReceipts", "0x2"), refusal);
  const address = getContractAddress({ from: funded(0).address, nonce: 39n });
  assert.equal((await call<Log[]>(engine.url, "eth_getLogs", { blockHash, address })).length, 1);

  const poll = async () => {
    const logs = await call<{ logIndex: Hex; removed: boolean }[]>(engine.url, "eth_getFilterChanges", filter);
    return logs.map(({ logIndex, removed }) => (removed ? -1 - Number(logIndex) : Number(logIndex)));
  };
  assert.deepEqual([await poll(), await poll(), await poll()], [range(33), range(7, 33), []]);
  await engine.choose(before.hash);
  await engine.add();
  assert.deepEqual([await poll(), await poll(), await poll()], [range(33, -40), range(7, -7), []]);
});
