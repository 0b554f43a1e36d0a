/** Stock watchers see each event once, and learn of one that a rewind has removed. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { until } from "@tidewater/testing";
import { JsonRpcProvider, type Log, type LogParams } from "ethers";
import { createPublicClient, getContractAddress, type Hex, http, keccak256 } from "viem";
import { watchEvent } from "viem/actions";

import { Engine } from "./engine.js";
import { PATIENCE_MS } from "./programs.js";
import { call, creation, funded, range } from "./wallet.js";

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
