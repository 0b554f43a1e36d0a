/** Gateways that ask an adapter take only what could run. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client, Key } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, hexToBytes, keccak256 } from "viem";

import { Copy } from "./copy.js";
import { PATIENCE_MS } from "./programs.js";
import { type Answer, call, funded, payment, post, range, unfunded } from "./wallet.js";

test("an adapter serves admission", async (t) => {
  // The gateways need an address before any adapter can start.
  let target = "";
  const proxy = createServer((incoming, outgoing) => {
    if (!target) return void outgoing.end('{"verdicts": []}');
    const passed = request(target, { method: "POST", headers: incoming.headers }, (answer) => {
      answer.pipe(outgoing.writeHead(answer.statusCode ?? 502));
    });
    incoming.pipe(passed).on("error", () => outgoing.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const devnet = await Devnet.start(8, { url, start: () => undefined });
  const start = (name: string) => Copy.start(devnet, name, devnet.node("follower").api);
  const [judge, other] = await Promise.all([start("judge"), start("other")]);
  t.after(async () => {
    await Promise.all([judge.stop(), other.stop(), devnet.stop()]);
    proxy.close().closeAllConnections();
  });
  await Promise.all([judge.ready(), other.ready()]);
  target = `${judge.url}/admission`;

  const [tidewater, from, to] = [new Client(devnet.genesis), funded(0), unfunded().address];
  const send = (raw: Hex) => tidewater.send(Key.generate(), hexToBytes(raw));
  const runs = (raw: Hex) =>
    until("a receipt", () => call(judge.url, "eth_getTransactionReceipt", keccak256(raw)), PATIENCE_MS);

  await t.test("what can pay runs, through either adapter or none, and in any order", async () => {
    await call(judge.url, "eth_sendRawTransactionSync", await payment(from, to, 0));
    await call(other.url, "eth_sendRawTransactionSync", await payment(from, to, 1));
    const early = await payment(from, to, 3);
    const mixed = [{ method: "eth_sendRawTransaction", params: [early] }, { method: "eth_gasPrice" }];
    assert.equal((await post<Answer[]>(other.url, JSON.stringify(mixed)))[0]?.result, keccak256(early));
    await send(await payment(from, to, 2));
    await runs(early);
  });

  await t.test("all else is refused, with its cause", async () => {
    const early = await payment(from, to, 9);
    await new Client(devnet.genesis).send(Key.generate(), hexToBytes(early), { nonce: 0xea71n << 48n });
    await until("it to be read", () => call(judge.url, "eth_getTransactionByHash", keccak256(early)), PATIENCE_MS);
    const refusals: [Hex, RegExp][] = [
      ["0x", /not an Ethereum transaction/],
      [await payment(unfunded(), to, 0), /insufficient funds/],
      [await payment(unfunded(), to, 0, { maxFeePerGas: 0n, value: 0n }), /less than block base fee/],
      [await payment(from, to, 0), /nonce too low/],
      [await payment(from, to, 10_000), /nonce too high/],
      [await payment(from, to, 9, { value: 2n }), /nonce too low/],
      [early, /already known/],
    ];
    const transactions = refusals.map(([raw]) => ({ sender: "11".repeat(32), payload: raw.slice(2) }));
    const { verdicts } = await post<{ verdicts: string[] }>(target, JSON.stringify({ transactions }));
    for (const [place, [, cause]] of refusals.entries()) assert.match(verdicts[place] ?? "", cause);
    await assert.rejects(send(await payment(unfunded(), to, 0)), /insufficient funds/);
  });

  const verdicts = async (raws: Hex[], fields: object = { bytes: 200 }) => {
    const transactions = raws.map((raw) => ({ sender: "11".repeat(32), payload: raw.slice(2), ...fields }));
    return (await post<{ verdicts: unknown[] }>(target, JSON.stringify({ transactions }))).verdicts;
  };

  await t.test("a nonce far past a gap is refused, and a long run with no gap is not", async () => {
    const sign = (account: number, nonces: number[]) => Promise.all(nonces.map((n) => payment(funded(account), to, n)));
    const [near, far] = await verdicts(await sign(1, [128, 129]));
    assert.equal(near, true);
    assert.match(String(far), /nonce too high/);
    assert.deepEqual(new Set(await verdicts(await sign(2, range(140)))), new Set([true]));
  });

  await t.test("a replacement is urgent if it offers a tenth more, and can run", async () => {
    const bids = (nonce: number, tips: bigint[]) =>
      Promise.all(tips.map((maxPriorityFeePerGas) => payment(funded(3), to, nonce, { maxPriorityFeePerGas })));
    const urgent = { urgent: true };
    assert.deepEqual(await verdicts(await bids(0, [100n, 100n, 50n, 110n, 110n, 120n])), [
      true,
      true,
      true,
      urgent,
      true,
      true,
    ]);
    assert.deepEqual(await verdicts(await bids(5, [100n, 200n])), [true, true]);
    assert.deepEqual(await verdicts(await bids(0, [1000n, 2000n]), {}), [true, true], "a gateway of 0.5.0 asks");
  });

  await t.test("a gateway is not ready while its adapter cannot judge", async () => {
    const isReady = async () => (await fetch(`${devnet.node("gateway").api}/readyz`)).ok;
    await judge.engine.stop();
    await until("the gateway to notice", async () => !(await isReady()), PATIENCE_MS);
    await judge.startEngine();
    await until("the gateway", isReady, PATIENCE_MS);
  });
});
