/** Nobody can keep a forced transaction out, or hold the nonce of another's account. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, Key } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, hexToBytes, keccak256, parseGwei, type RpcTransactionReceipt as Receipt, toHex } from "viem";

import { Copy, insist } from "./copy.js";
import { type Block, Engine } from "./engine.js";
import { LAB, PATIENCE_MS, Program, TIDEWATER } from "./programs.js";
import { call, funded, payment, range, unfunded } from "./wallet.js";

const GAS = 15_000_000n;
/** Burns all of a block's gas. */
const FILLER = { to: null, data: "0xfe", gas: GAS, maxFeePerGas: parseGwei("1000") } as const;
const [WAITS, IS_KEPT] = [0xea71n << 48n, 0xea72n << 48n];

test("only gas that was used holds up forced transactions", async (t) => {
  const engine = await Engine.start({ gasLimit: toHex(GAS) });
  t.after(() => engine.stop());
  const sign = (nonce: number, changes: object) => payment(funded(0), funded(0).address, nonce, changes);
  const [greedy, half] = [{ gas: GAS }, { ...FILLER, gas: GAS / 2n }];
  const junk = await payment(unfunded(), funded(0).address, 0, greedy);
  /** Puts junk before each, and gives how many of all are not deferred. */
  const block = async (...raws: Promise<Hex>[]) => {
    await engine.open(8);
    const tried = await engine.force((await Promise.all(raws)).flatMap((raw) => [junk, raw]));
    const { number, gasUsed } = await engine.close();
    const receipts = await call<Receipt[]>(engine.url, "eth_getBlockReceipts", number);
    assert.equal(gasUsed, receipts.at(-1)?.cumulativeGasUsed);
    return tried;
  };

  assert.equal(await block(sign(0, greedy), sign(1, greedy), sign(2, half), sign(3, {}), sign(4, greedy)), 9);
  assert.equal(await block(sign(4, greedy), sign(5, FILLER), sign(6, {})), 5);
  assert.equal(await block(sign(6, {})), 2);
  // The second runs past the block's limit.
  assert.equal(await block(sign(7, {}), sign(8, FILLER)), 4);
  assert.equal(await block(sign(9, {})), 2);
  // It executes its last blocks again.
  const { hash } = await engine.head();
  await engine.restart();
  assert.equal((await engine.head()).hash, hash);
  assert.equal(await call(engine.url, "eth_getTransactionCount", funded(0).address, "latest"), "0xa");
});

test("blocks that others fill", async (t) => {
  const devnet = await Devnet.start(9);
  const running: { stop(): Promise<void> }[] = [];
  t.after(async () => {
    for (const each of [...running, devnet]) await each.stop();
  });
  const rewinds = await Program.start(LAB, ["rewinds", join(devnet.dir, "devnet/cluster.json"), "--every", "2"]);
  running.push(rewinds);
  const start = (name: string, node = devnet.node("follower", 1).api) =>
    Copy.start(devnet, name, node, { gasLimit: toHex(GAS) });
  const copies = await Promise.all([start("calm"), start("restarted"), start("rewound", rewinds.url)]);
  const [calm, restarted] = copies;
  running.push(...copies);
  await Promise.all(copies.map((copy) => copy.ready()));

  const tidewater = new Client(devnet.genesis);
  const save = (raw: Hex, mark: bigint) => tidewater.send(Key.generate(), hexToBytes(raw), { nonce: mark });
  const order = ["enqueue", "--genesis", devnet.genesisPath, "--key", devnet.fundedKeyPath, "--hex"];
  const force = (raw: Hex) => promisify(execFile)(TIDEWATER, [...order, raw.slice(2)]);
  const receipt = (raw: Hex) => call<Receipt | null>(calm.url, "eth_getTransactionReceipt", keccak256(raw));
  const runs = (raw: Hex) => until("a receipt", () => receipt(raw), PATIENCE_MS);
  const sign = (account: number, nonce: number, changes: object = {}) =>
    payment(funded(account), funded(account).address, nonce, { maxFeePerGas: FILLER.maxFeePerGas, ...changes });

  await t.test("an entry that cannot run holds no nonce, whatever its mark", async () => {
    const junk = [{ maxFeePerGas: 1n }, { gas: GAS + 1n }, { value: 10n ** 30n }];
    let nonce = 0;
    for (const mark of [WAITS, IS_KEPT, 0n]) {
      for (const changes of junk) {
        await save(await sign(3, nonce, changes), mark);
        assert.equal(Number(await call(calm.url, "eth_getTransactionCount", funded(3).address, "pending")), nonce);
        await call(calm.url, "eth_sendRawTransactionSync", await sign(3, nonce++));
      }
    }
  });

  await t.test("forced transactions run first and in their order, through restarts and rewinds", async () => {
    // These wait in the log, and each takes a block once the first has come.
    const crowd = await Promise.all(range(9).map((nonce) => sign(0, nonce, FILLER)));
    // The small one would find room before the one that it follows, and no block has room for the one after it.
    const changes = [{}, FILLER, {}, ...range(13).map(() => FILLER), {}];
    const forced = await Promise.all(changes.map((each, nonce) => sign(1, nonce, each)));
    const messages = forced.toSpliced(3, 0, await sign(2, 0, { gas: GAS + 1n }));
    await Promise.all(crowd.slice(1).map((raw) => save(raw, WAITS)));
    await Promise.all(crowd.slice(0, 1).map((raw) => save(raw, WAITS)));
    for (const raw of messages) await force(raw);
    const [blocks, last] = [[] as Hex[], forced.at(-1) ?? "0x"];
    const isKnown = async (copy: Copy) =>
      (await insist<object | null>(copy, "eth_getTransactionByHash", keccak256(last))) !== null;
    await until("the last message", () => isKnown(calm), PATIENCE_MS);
    for (const [place, raw] of forced.entries()) {
      const { blockNumber, transactionIndex } = await runs(raw);
      // A filler shares its block only with a small one just before it.
      const isShared = [1, 3].includes(place) && blocks.at(-1) === blockNumber;
      assert.equal(Number(transactionIndex), Number(isShared));
      blocks.push(blockNumber);
      if (place === 5) await restarted.adapter.stop().then(() => restarted.startAdapter());
      if (place === 10) await restarted.engine.stop().then(() => restarted.startEngine());
      for (const copy of [calm, restarted]) assert(await isKnown(copy), "a deferred transaction is called dropped");
    }

    const block = (copy: Copy, name: string) => insist<Block | null>(copy, "eth_getBlockByNumber", name, false);
    const { blockNumber } = await runs(last);
    for (const copy of copies) {
      const isSafe = async () => Number((await block(copy, "safe"))?.number) >= Number(blockNumber);
      await until("a safe block", isSafe, PATIENCE_MS);
      assert.equal((await block(copy, blockNumber))?.hash, (await block(calm, blockNumber))?.hash);
    }
    assert.equal(await call(calm.url, "tw_getPreconfirmation", keccak256(last)), null);
  });
});
