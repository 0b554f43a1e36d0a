/** A transaction whose wallet has got a hash runs, though a block skips it. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, Key, verifyEthereumPreconfirmation } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, hexToBytes, keccak256, toHex } from "viem";

import { Copy } from "./copy.js";
import type { Block } from "./engine.js";
import { PATIENCE_MS, TIDEWATER } from "./programs.js";
import { type Answer, call, funded, payment, post, range, unfunded } from "./wallet.js";

/** Burns all of a block's gas. */
const FILLER = { to: null, data: "0xfe", gas: 15_000_000n } as const;
/** The base fee sinks no lower, and one full block raises it. */
const LEAST_FEE = 7n;

test("what a block skips is sent again", async (t) => {
  const devnet = await Devnet.start();
  const small = { gasLimit: toHex(FILLER.gas), baseFeePerGas: toHex(LEAST_FEE) };
  const copy = await Copy.start(devnet, "copy", devnet.node("follower").api, small);
  t.after(() => copy.stop().then(() => devnet.stop()));
  await copy.ready();

  const tidewater = new Client(devnet.genesis);
  const send = (raw: Hex) => call<Hex>(copy.url, "eth_sendRawTransaction", raw);
  const receipt = (hash: Hex) => call(copy.url, "eth_getTransactionReceipt", hash);
  const runs = (hash: Hex) => until("a receipt", () => receipt(hash), PATIENCE_MS);
  const height = async (tag: string) =>
    Number((await call<Block>(copy.url, "eth_getBlockByNumber", tag, false)).number);
  const place = async (hash: Hex) =>
    verifyEthereumPreconfirmation(tidewater.verifier, hash, await call(copy.url, "tw_getPreconfirmation", hash)).index;
  const sign = async (account: number, changes: Parameters<typeof payment>[3] = {}, ahead = 0) => {
    const from = funded(account);
    const nonce = Number(await call(copy.url, "eth_getTransactionCount", from.address, "pending"));
    return payment(from, from.address, nonce + ahead, changes);
  };

  const sendWithRead = async (raw: Hex) => {
    const mixed = [
      { id: 1, method: "eth_sendRawTransaction", params: [raw] },
      { id: 2, method: "eth_gasPrice" },
    ];
    return (await post<Answer[]>(copy.url, JSON.stringify(mixed)))[0];
  };

  // This one is skipped now, and forced in after the other checks.
  const stranger = unfunded();
  const forced = await payment(stranger, stranger.address, 1);
  await tidewater.ordered(Key.generate()).send(hexToBytes(forced));
  // The engine is not shown this one, so it has no note of it, as in release 0.4.0.
  const unnoted = await payment(unfunded(), stranger.address, 0);
  copy.rewrite = (body) => body.replace(unnoted, "0x");
  const { index: unnotedIndex } = await tidewater.ordered(Key.generate()).send(hexToBytes(unnoted));
  await runs(await send(await sign(0, { to: stranger.address, value: 10n ** 18n })));

  await t.test("after others have filled its block, with the nonce that follows it", async () => {
    const isSkipped = async () => {
      const [filler, raw] = [await sign(0, FILLER), await sign(1)];
      await tidewater.ordered(Key.generate()).send(hexToBytes(filler));
      const [promised, second] = [await place(await send(raw)), await send(await sign(1))];
      await runs(keccak256(filler));
      await runs(await send(raw));
      await runs(second);
      return (await place(keccak256(raw))) > promised;
    };
    await until("both to get into one slot", isSkipped, PATIENCE_MS);
  });

  await t.test("but one whose fee cap is passed while it waits for room is refused", async () => {
    const isRefused = async () => {
      const raw = await sign(3, { maxFeePerGas: LEAST_FEE });
      const fillers = (await Promise.all([0, 1, 2].map((account) => sign(account, FILLER)))).map(send);
      const filled = Promise.allSettled(fillers.map((sent) => sent.then(runs)));
      await Promise.race(fillers);
      const answer = await send(raw).then(runs, String);
      await filled;
      return typeof answer === "string" && answer.includes("less than block base fee");
    };
    await until("a refusal", isRefused, PATIENCE_MS);
  });

  await t.test("after calls have used more gas in their place than in a trial", async () => {
    // Its first call is cheap, and all later ones burn their gas.
    const data = "0x6b5f54600a5760015f55005bfe5f52600c6014f3";
    const made = await runs(await send(await sign(2, { to: null, data, gas: 100_000n })));
    const terms = { to: (made as { contractAddress: Hex }).contractAddress, gas: 1_000_000n };
    const raws = await Promise.all(range(40).map((ahead) => sign(2, terms, ahead)));
    const hashes = await Promise.all(raws.map((raw) => send(raw).catch(() => undefined)));
    assert(hashes.some(Boolean));
    for (const hash of hashes) if (hash) await runs(hash);
  });

  const stranded = await sign(3, {}, 1);
  assert.equal((await sendWithRead(stranded))?.result, keccak256(stranded));

  await t.test("an early nonce can be replaced after its ten blocks", async () => {
    const early = await sign(0, {}, 1);
    const sent = await sendWithRead(early);
    assert.equal(sent?.error ?? sent?.result, keccak256(early));
    await runs(await send(await sign(1)));
    const saved = await height("latest");
    await until("ten blocks", async () => (await height("safe")) >= saved + 10, PATIENCE_MS);
    const [other, first] = [await sign(0, { value: 2n }, 1), await sign(0)];
    await sendWithRead(other);
    assert(await call(copy.url, "eth_getTransactionByHash", keccak256(other)));
    await send(first);
    await runs(keccak256(other));
  });

  // This tells the engine that it has no notes of its blocks so far.
  const lacking = `"method":"tw_noteEarlier","params":[${await height("safe")},[]]`;
  await copy.adapter.stop();
  copy.rewrite = (body) => body.replace('"method":"tw_unnotedThrough","params":[]', lacking);
  await copy.startAdapter();
  await copy.ready();

  // See docs/known-issues.md.
  await t.test("but not by an adapter that has restarted", async () => {
    assert.equal(await call(copy.url, "eth_getTransactionByHash", keccak256(stranded)), null);
  });

  await t.test("one that an earlier release has skipped keeps its preconfirmation", async () => {
    const ask = () => call(copy.url, "tw_getPreconfirmation", keccak256(unnoted)).then((found) => ({ found }));
    assert((await until("an answer", () => ask().catch(() => undefined), PATIENCE_MS)).found);
    assert.equal(await place(keccak256(unnoted)), unnotedIndex);
  });

  await t.test("one that is forced in long after it was skipped keeps its preconfirmation", async () => {
    await runs(await send(await payment(stranger, stranger.address, 0)));
    const order = ["enqueue", "--genesis", devnet.genesisPath, "--key", devnet.fundedKeyPath, "--hex", forced.slice(2)];
    await promisify(execFile)(TIDEWATER, order);
    await runs(keccak256(forced));
    await place(keccak256(forced));
  });
});
