/** Gateways that ask an adapter take only what could run. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client, Key } from "@tidewater/client";
import { Devnet, ROOT, until } from "@tidewater/testing";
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

  await t.test("a payment follows early nonces whose repeats another adapter refuses", async () => {
    const sign = (nonce: number) => payment(funded(1), to, nonce);
    for (const first of range(10).map((round) => 4 * round)) {
      const early = await Promise.all([sign(first + 1), sign(first + 2)]);
      const mixed = [
        ...early.map((raw) => ({ method: "eth_sendRawTransaction", params: [raw] })),
        { method: "eth_gasPrice" },
      ];
      for (const { error } of await post<Answer[]>(other.url, JSON.stringify(mixed))) assert.equal(error, undefined);
      const raws = await Promise.all([sign(first), sign(first + 3)]);
      for (const raw of raws) await call(other.url, "eth_sendRawTransaction", raw);
      await runs(raws[1]);
    }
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

  await t.test("a replacement with a higher tip is urgent, for gateways that know that verdict", async () => {
    // What a busy machine does not judge in time is refused, and then offered again with higher tips.
    let tip = 1n;
    const outbid = (fields: object) => async () => {
      const raws = await Promise.all(
        range(2).map(() => payment(funded(3), to, 0, { maxPriorityFeePerGas: (tip += tip / 8n + 1n) })),
      );
      const transactions = raws.map((raw) => ({ sender: "11".repeat(32), payload: raw.slice(2), ...fields }));
      const { verdicts } = await post<{ verdicts: unknown[] }>(target, JSON.stringify({ transactions }));
      return verdicts.some((verdict) => typeof verdict === "string") ? undefined : verdicts[1];
    };
    assert.equal(await until("a verdict", outbid({}), PATIENCE_MS), true);
    assert.deepEqual(await until("a verdict", outbid({ bytes: 200 }), PATIENCE_MS), { urgent: true });
  });

  await t.test("both programs have every metric that the alerts name", async () => {
    const pages = await Promise.all(
      [judge.url, judge.engine.url].map(async (url) => (await fetch(`${url}/metrics`)).text()),
    );
    const names = readFileSync(`${ROOT}deploy/alerts-ethereum.yml`, "utf8").match(/tidewater_\w+/g) ?? [];
    assert(names.length > 0);
    for (const name of names) assert.match(pages.join(""), new RegExp(`^${name} -?[\\d.]+$`, "m"));
    assert.match(pages.join(""), /^tidewater_evm_verdicts_total{verdict="urgent"} [1-9]/m);
    assert.equal((await fetch(judge.engine.url, { method: "POST", body: "{}" })).status, 401);
  });

  await t.test("a gateway is not ready while its adapter cannot judge", async () => {
    const isReady = async () => (await fetch(`${devnet.node("gateway").api}/readyz`)).ok;
    await judge.engine.stop();
    await until("the gateway to notice", async () => !(await isReady()), PATIENCE_MS);
    await judge.startEngine();
    await until("the gateway", isReady, PATIENCE_MS);
  });
});
