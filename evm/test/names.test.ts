/** Whatever form names a block, every method waits for the same state, or fails. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Devnet, until } from "@tidewater/testing";
import { getContractAddress, type Hex, keccak256, type RpcTransactionReceipt as Receipt, toHex, zeroHash } from "viem";

import { Copy } from "./copy.js";
import type { Block } from "./engine.js";
import { PATIENCE_MS } from "./programs.js";
import { call, creation, funded, payment, unfunded } from "./wallet.js";

type Read = [method: string, ...params: unknown[]];
const SENDER = funded(0);
const forms = (name: string) => [name, { blockNumber: name }, { blockNumber: name, blockHash: null }];

/** Each of these gives another answer once `contract` has been made. */
function ofState(contract: Hex, name: unknown): Read[] {
  // It stores the contract's balance, which costs more if that is not zero, and gives it.
  const trial = { from: null, gasPrice: null, data: `0x73${contract.slice(2)}31805f555f5260205ff3` };
  return [
    ["eth_call", trial, name, null],
    ["eth_createAccessList", trial, name],
    ["eth_estimateGas", trial, name],
    ["eth_getBalance", contract, name],
    ["eth_getCode", contract, name],
    ["eth_getLogs", { fromBlock: "0x0", toBlock: name, address: contract, topics: null }],
    ["eth_getProof", contract, ["0"], name],
    ["eth_getStorageAt", contract, "0", name],
    ["eth_getTransactionCount", contract, name],
  ];
}

const ofBlock = (name: unknown): Read[] => [
  ["eth_feeHistory", 1, name, null],
  ["eth_getBlockByNumber", name, true],
  ["eth_getBlockReceipts", name],
  ["eth_getBlockTransactionCountByNumber", name],
  ["eth_getLogs", { fromBlock: name, toBlock: name }],
  ["eth_getTransactionByBlockNumberAndIndex", name, "0x0"],
];

/** Without what depends on whether the block had closed, and on how many have followed. */
const essence = (answer: unknown): unknown =>
  JSON.parse(JSON.stringify(answer, (field, value: unknown) => (/^(blockHash|accountProof)$/.test(field) ? 0 : value)));

test("the forms of a block's name", async (t) => {
  const devnet = await Devnet.start();
  const copy = await Copy.start(devnet, "copy", devnet.node("follower").api);
  t.after(() => copy.stop().then(() => devnet.stop()));
  await copy.ready();

  const ask = (reads: Read[]) => Promise.all(reads.map((read) => call(copy.url, ...read)));
  const run = (raw: Hex) => call<Receipt>(copy.url, "eth_sendRawTransactionSync", raw);
  const receipt = (raw: Hex) =>
    until("a receipt", () => call<Receipt | null>(copy.url, "eth_getTransactionReceipt", keccak256(raw)), PATIENCE_MS);
  let nonce = 0;
  const next = async () => {
    const contract = getContractAddress({ from: SENDER.address, nonce: BigInt(nonce) });
    return { contract, raw: await creation(SENDER, nonce++) };
  };
  const assertClosedGives = async (answers: unknown[][], contract: Hex, number: Hex) => {
    const [before, after] = await Promise.all(
      [toHex(Number(number) - 1), number].map((at) => ask(ofState(contract, at))),
    );
    before?.forEach((answer, place) => assert.notDeepEqual(essence(answer), essence(after?.[place])));
    for (const each of answers) assert.deepEqual(essence(each), essence(after));
  };
  /** The engine gets no call of `method` while `work` runs. */
  const holding = async <T>(method: string, work: () => Promise<T>) => {
    const working = work();
    copy.held.set(
      method,
      working.catch(() => undefined),
    );
    return working;
  };

  await t.test("`pending` has what has a hash, though the engine is late", async () => {
    const { contract, raw } = await next();
    copy.held.set("tw_extendBlock", sleep(3_000));
    await call(copy.url, "eth_sendRawTransaction", raw);
    const answers = await Promise.all(forms("pending").map((name) => ask(ofState(contract, name))));
    await assertClosedGives(answers, contract, (await receipt(raw)).blockNumber);
  });

  await t.test("`latest` and the block's number have what has a receipt", async () => {
    const { contract, raw } = await next();
    const { blockNumber } = await run(raw);
    const names = [null, ...forms("latest"), ...forms(blockNumber)];
    const answers = await Promise.all(names.map((name) => ask(ofState(contract, name))));
    const { hash } = await call<Block>(copy.url, "eth_getBlockByNumber", blockNumber, false);
    const byHash = [hash, { blockHash: hash, requireCanonical: true }].map((name) =>
      ask(ofState(contract, name).map((read) => (read[0] === "eth_getLogs" ? [read[0], { blockHash: hash }] : read))),
    );
    await assertClosedGives([...answers, ...(await Promise.all(byHash))], contract, blockNumber);
  });

  await t.test("the open block's number waits for the close, though that block is empty", async () => {
    const { number } = await call<Block>(copy.url, "eth_getBlockByNumber", "pending", false);
    const all = (name: unknown) => ask([...ofState(SENDER.address, name), ...ofBlock(name)]);
    for (const answers of await Promise.all(forms(number).map(all))) assert.deepEqual(answers, await all(number));
    assert.equal(await call(copy.url, "eth_getBlockByNumber", "0xffffff", false), null);
  });

  await t.test("a walk from block to block ends on an idle chain", async () => {
    const first = Number(await call(copy.url, "eth_blockNumber"));
    for (let number = first; await call(copy.url, "eth_getBlockByNumber", toHex(number), false); number++) {
      assert(number < first + 10, "it waits for each next block");
    }
  });

  await t.test("state at `latest` comes from a block that stays open", async () => {
    const to = unfunded().address;
    const paid = async () => {
      const { blockHash } = await run(await payment(SENDER, to, nonce++));
      const balance = await holding("tw_closeBlock", () => call(copy.url, "eth_getBalance", to, "latest"));
      assert.equal(balance, await call(copy.url, "eth_getBalance", to, "pending"));
      return blockHash === zeroHash;
    };
    await until("a receipt from an open block", paid, PATIENCE_MS);
  });

  await t.test("an estimate fails if the call would revert in the open block", async () => {
    // It takes one call in each block.
    const data = "0x6e5f544314600b57435f55005b5f5ffd5f52600f6011f3";
    const made = await run(await payment(SENDER, SENDER.address, nonce++, { to: null, data, gas: 100_000n }));
    const trial = { from: SENDER.address, to: made.contractAddress ?? "0x" };
    const isRefused = async () => {
      const { blockNumber } = await run(await payment(SENDER, trial.to, nonce++, { gas: 100_000n }));
      const estimate = await call(copy.url, "eth_estimateGas", trial).catch(String);
      const listed = await call<{ error?: string }>(copy.url, "eth_createAccessList", trial);
      if (Number(await call(copy.url, "eth_blockNumber")) >= Number(blockNumber)) return false;
      assert.match(`${String(estimate)} ${String(listed.error)}`, /revert.* revert/i);
      return true;
    };
    await until("all calls to fall into one block", isRefused, PATIENCE_MS);
  });

  await t.test("`pending` fails if the engine does not come to run what has a hash", async () => {
    const { contract, raw } = await next();
    await holding("tw_extendBlock", async () => {
      await call(copy.url, "eth_sendRawTransaction", raw);
      const reads = forms("pending").flatMap((name) => ofState(contract, name));
      await Promise.all(reads.map((read) => assert.rejects(call(copy.url, ...read), { code: -32002 })));
    });
  });
});
