/** Deposits, and transactions that wait for their turn, outlast the adapter that has seen them. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, verifyEthereumPreconfirmation } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, keccak256, parseGwei } from "viem";

import { Copy } from "./copy.js";
import type { Block } from "./engine.js";
import { PATIENCE_MS, TIDEWATER } from "./programs.js";
import { type Answer, call, funded, payment, post, unfunded } from "./wallet.js";

test("what blocks hand on is the same after any restart", async (t) => {
  const devnet = await Devnet.start();
  const start = (name: string) => Copy.start(devnet, name, devnet.node("follower").api);
  const [copy, calm] = await Promise.all([start("restarted"), start("calm")]);
  t.after(() => Promise.all([copy.stop(), calm.stop()]).then(() => devnet.stop()));
  await Promise.all([copy.ready(), calm.ready()]);

  const balance = async (address: Hex) => BigInt(await call<Hex>(copy.url, "eth_getBalance", address, "safe"));
  const paid = (address: Hex) => until("a payment", () => balance(address), PATIENCE_MS);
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
  const sendStale = async () => {
    const mixed = [
      { id: 1, method: "eth_sendRawTransaction", params: [stale] },
      { id: 2, method: "eth_gasPrice" },
    ];
    const [sent] = await post<Answer[]>(calm.url, JSON.stringify(mixed));
    assert.equal(sent?.error ?? sent?.result, keccak256(stale));
  };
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
    const mixed = [
      { id: 1, method: "eth_sendRawTransaction", params: [early] },
      { id: 2, method: "eth_gasPrice" },
    ];
    const [sent] = await post<Answer[]>(copy.url, JSON.stringify(mixed));
    assert.equal(sent?.error ?? sent?.result, keccak256(early));
    await copy.adapter.stop();
    await call(calm.url, "eth_sendRawTransaction", await payment(from, from.address, 0));
    await restart();
    assert.equal(await paid(to), 1n);
    const json = await call(copy.url, "tw_getPreconfirmation", keccak256(early));
    verifyEthereumPreconfirmation(new Client(devnet.genesis).verifier, keccak256(early), json);

    // This one waits through a restart. If the adapter forgot it, its blocks would differ from the calm one's.
    await post(copy.url, JSON.stringify([{ ...mixed[0], params: [await payment(from, to, 3)] }, mixed[1]]));
    await call(calm.url, "eth_sendRawTransaction", await payment(funded(1), late, 0));
    await paid(late);
    await restart();
    await call(calm.url, "eth_sendRawTransaction", await payment(from, to, 2));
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
    await sendStale();
    await calm.adapter.stop();
    await call(copy.url, "eth_sendRawTransaction", await payment(funded(2), stalePayee, 0));
    await calm.startAdapter();
    await calm.ready();
    assert.equal(await paid(stalePayee), 2n);
  });

  const safe = await call<Block>(copy.url, "eth_getBlockByNumber", "safe", false);
  const same = () => call<Block | null>(calm.url, "eth_getBlockByNumber", safe.number, false);
  assert.equal((await until("the same block", same, PATIENCE_MS)).hash, safe.hash);
});
