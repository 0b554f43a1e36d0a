/** Deposits, and transactions that wait for their turn, outlast the adapter that has seen them. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, Key, verifyEthereumPreconfirmation } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, hexToBytes, keccak256, parseGwei } from "viem";

import { Copy } from "./copy.js";
import type { Block } from "./engine.js";
import { PATIENCE_MS, TIDEWATER } from "./programs.js";
import { type Answer, call, funded, payment, post, range, unfunded } from "./wallet.js";

test("what blocks hand on is the same after any restart", async (t) => {
  const devnet = await Devnet.start();
  const start = (name: string) => Copy.start(devnet, name, devnet.node("follower").api);
  const [copy, calm] = await Promise.all([start("restarted"), start("calm")]);
  t.after(() => Promise.all([copy.stop(), calm.stop()]).then(() => devnet.stop()));
  await Promise.all([copy.ready(), calm.ready()]);

  const balance = async (address: Hex) => BigInt(await call<Hex>(copy.url, "eth_getBalance", address, "safe"));
  const paid = (address: Hex) => until("a payment", () => balance(address), PATIENCE_MS);
  const isKnown = async (by: Copy, raw: Hex) => !!(await call(by.url, "eth_getTransactionByHash", keccak256(raw)));
  const nextNonce = async (by: Copy, of: Hex) => Number(await call(by.url, "eth_getTransactionCount", of, "pending"));
  const restart = async () => {
    await copy.adapter.stop();
    await copy.startAdapter();
    await copy.ready();
  };
  const [named, signer, late] = [unfunded().address, unfunded(), unfunded().address];

  // This one waits out its blocks while the other checks run.
  const height = async () => BigInt(await call<Hex>(calm.url, "eth_blockNumber"));
  const stalePayee = unfunded().address;
  const stale = await payment(funded(2), stalePayee, 1);
  const sendWithRead = async (through: Copy, raw: Hex) => {
    const mixed = [
      { id: 1, method: "eth_sendRawTransaction", params: [raw] },
      { id: 2, method: "eth_gasPrice" },
    ];
    return (await post<Answer[]>(through.url, JSON.stringify(mixed)))[0];
  };
  const sendEarly = async (through: Copy, raw: Hex) => {
    const sent = await sendWithRead(through, raw);
    assert.equal(sent?.error ?? sent?.result, keccak256(raw));
  };
  const sendStale = () => sendEarly(calm, stale);
  // So does this one, and only the other adapter will be there to send it again.
  const orphanPayee = unfunded().address;
  const orphan = await payment(funded(1), orphanPayee, 2);
  await sendEarly(calm, orphan);
  await sendStale();
  const staleSince = await height();

  copy.forgetsDeposits = true;
  await devnet.enqueue(100, "deposit");
  const order = ["enqueue", "--genesis", devnet.genesisPath, "--key", devnet.fundedKeyPath, "--amount", "20", "--hex"];
  const forced = await payment(signer, named, 0);
  await promisify(execFile)(TIDEWATER, [...order, forced.slice(2)]);
  await devnet.enqueue(3, named);

  await t.test("a transaction that was saved before its turn runs after its adapter's death", async () => {
    const [from, to] = [funded(0), unfunded().address];
    const early = await payment(from, to, 1);
    await sendEarly(copy, early);
    await copy.adapter.stop();
    await call(calm.url, "eth_sendRawTransaction", await payment(from, from.address, 0));
    await restart();
    assert.equal(await paid(to), 1n);
    const json = await call(copy.url, "tw_getPreconfirmation", keccak256(early));
    verifyEthereumPreconfirmation(new Client(devnet.genesis).verifier, keccak256(early), json);

    // This one waits through a restart. If the adapter forgot it, its blocks would differ from the calm one's.
    const waiting = await payment(from, to, 3);
    await sendEarly(copy, waiting);
    await call(calm.url, "eth_sendRawTransaction", await payment(funded(1), late, 0));
    await paid(late);
    await restart();
    const known = [await isKnown(copy, waiting), await isKnown(calm, waiting)];
    await call(calm.url, "eth_sendRawTransaction", await payment(from, to, 2));
    assert.deepEqual([...known, await nextNonce(copy, from.address)], [true, true, 4]);
  });

  await t.test("two adapters know each other's transactions at once, and give no nonce twice", async () => {
    const [from, to] = [funded(3), unfunded().address];
    const send = (through: Copy, raw: Hex) => call<Hex>(through.url, "eth_sendRawTransaction", raw);
    for (const nonce of range(10)) {
      const [through, other] = nonce % 2 ? [copy, calm] : [calm, copy];
      const raw = await payment(from, to, nonce);
      const hash = await send(through, raw);
      assert.deepEqual(await Promise.all([isKnown(other, raw), nextNonce(other, from.address)]), [true, nonce + 1]);
      await assert.rejects(send(other, await payment(from, to, nonce, { value: 2n })), /nonce too low/);
      assert.equal(await send(other, raw), hash);
    }
    const rivals = await Promise.all([payment(from, to, 10), payment(from, to, 10, { value: 2n })]);
    const answers = await Promise.allSettled([send(copy, rivals[0]), send(calm, rivals[1])]);
    const hashes = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value] : []));
    assert.equal(hashes.length, 1);
    await until("its receipt", () => call(calm.url, "eth_getTransactionReceipt", hashes[0]), PATIENCE_MS);
  });

  await t.test("a known issue: only the adapter that made a filter serves it", async () => {
    const filter = await call(copy.url, "eth_newBlockFilter");
    await assert.rejects(call(calm.url, "eth_getFilterChanges", filter), /another adapter has this filter/);
  });

  await t.test("of two early nonces that race, only the one that runs gets a hash", async () => {
    const [from, to] = [funded(3), unfunded().address];
    const rivals = await Promise.all([payment(from, to, 12), payment(from, to, 12, { value: 2n })]);
    const answers = await Promise.all([sendWithRead(copy, rivals[0]), sendWithRead(calm, rivals[1])]);
    const hashes = answers.flatMap((answer) => answer?.result ?? []);
    assert.equal(hashes.length, 1);
    await call(calm.url, "eth_sendRawTransaction", await payment(from, to, 11));
    await until("its receipt", () => call(calm.url, "eth_getTransactionReceipt", hashes[0]), PATIENCE_MS);
  });

  await t.test("a marked entry that no block can run holds no nonce", async () => {
    const from = funded(3);
    const nonce = await nextNonce(calm, from.address);
    const junk = await payment(from, from.address, nonce, { gas: 100n });
    await new Client(devnet.genesis).send(Key.generate(), hexToBytes(junk), { nonce: 0xea72n << 48n });
    const saved = await height();
    const safe = async () => BigInt((await call<Block>(calm.url, "eth_getBlockByNumber", "safe", false)).number);
    await until("its block to be final", async () => (await safe()) > saved + 2n, PATIENCE_MS);
    assert.deepEqual([await isKnown(calm, junk), await nextNonce(calm, from.address)], [false, nonce]);
  });

  await t.test("an entry whose nonce a final block has used gives no hash", async () => {
    // A lagging adapter sends such an entry. Its wallet has no answer, and asks another.
    const stale = await payment(funded(3), unfunded().address, 0);
    await new Client(devnet.genesis).send(Key.generate(), hexToBytes(stale), { nonce: 0xea72n << 48n });
    await nextNonce(calm, funded(3).address);
    await assert.rejects(call(calm.url, "eth_sendRawTransaction", stale), /nonce too low/);
  });

  await t.test("a deposit goes to the address that it names, or to its transaction's signer", async () => {
    assert.deepEqual([await paid(named), await paid(signer.address)], [parseGwei("3"), parseGwei("20")]);
  });

  await t.test("one that names nobody is held, and is paid once when its sender asks", async () => {
    // The first start must read the messages again, and the second finds what the first has kept.
    copy.forgetsDeposits = false;
    await restart();
    await restart();
    const [claimer, last] = [unfunded().address, unfunded().address];
    await devnet.enqueue(0, claimer);
    await devnet.enqueue(0, claimer);
    await devnet.enqueue(1, last);
    await paid(last);
    assert.equal(await balance(claimer), parseGwei("100"));
  });

  await t.test("a forced transaction has no preconfirmation", async () => {
    assert.equal(await call(copy.url, "tw_getPreconfirmation", keccak256(forced)), null);
  });

  await t.test("an early nonce that is sent again after its ten blocks waits anew", async () => {
    await until("ten blocks", async () => (await height()) > staleSince + 12n, PATIENCE_MS);
    const { verifier } = new Client(devnet.genesis);
    const place = async (hash: Hex) =>
      verifyEthereumPreconfirmation(verifier, hash, await call(calm.url, "tw_getPreconfirmation", hash)).index;
    const first = await place(keccak256(stale));
    await sendStale();
    assert((await place(keccak256(stale))) > first, "it has a new entry");
    await calm.adapter.stop();
    await call(copy.url, "eth_sendRawTransaction", await payment(funded(2), stalePayee, 0));
    assert.equal(await paid(stalePayee), 2n);
  });

  await t.test("an adapter sends again what a block has skipped of one that has died", async (t) => {
    t.after(() => calm.startAdapter().then(() => calm.ready()));
    assert(await isKnown(copy, orphan));
    await call(copy.url, "eth_sendRawTransaction", await payment(funded(1), late, 1));
    assert.equal(await paid(orphanPayee), 1n);
  });

  const safe = await call<Block>(copy.url, "eth_getBlockByNumber", "safe", false);
  const same = () => call<Block | null>(calm.url, "eth_getBlockByNumber", safe.number, false);
  assert.equal((await until("the same block", same, PATIENCE_MS)).hash, safe.hash);
});
