/** No caller gets the engine's time or the adapter's memory without a bound. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { type IncomingMessage, request } from "node:http";
import { test } from "node:test";

import { Devnet, until } from "@tidewater/testing";
import {
  createPublicClient,
  getContractAddress,
  type Hex,
  type RpcTransactionReceipt as Receipt,
  toHex,
  webSocket,
} from "viem";

import { Copy } from "./copy.js";
import { PATIENCE_MS } from "./programs.js";
import { type Answer, call, creation, funded, payment, post, range } from "./wallet.js";

const batchOf = (count: number, method: string, ...params: unknown[]) =>
  JSON.stringify(range(count).map((id) => ({ id, method, params })));

test("an adapter's limits", async (t) => {
  const devnet = await Devnet.start();
  const copy = await Copy.start(devnet, "copy", devnet.node("follower").api);
  t.after(() => copy.stop().then(() => devnet.stop()));
  await copy.ready();
  const open = (key: string) => {
    const url = `${copy.url.replace("http", "ws")}/?${key}`;
    const { transport } = createPublicClient({ transport: webSocket(url, { reconnect: false, keepAlive: false }) });
    const heard = { notices: [] as { number?: Hex }[], isClosed: false };
    const subscribe = (...params: unknown[]) =>
      transport.subscribe({
        params: params as ["newHeads"],
        onData: (data: { result?: object }) => heard.notices.push(data.result ?? {}),
        onError: () => (heard.isClosed = true),
      });
    return { heard, subscribe };
  };

  await t.test("a call gets at most 50 million gas", async () => {
    const left = await call<Hex>(copy.url, "eth_call", { data: "0x5a5f5260205ff3", gas: toHex(2e9) });
    assert(Number(left) < 50e6);
  });

  await t.test("slow calls hold up no other caller, and end with their own", async () => {
    const [leaving, stuck] = [new AbortController(), new AbortController()];
    let count = 0;
    copy.rewrite = (body) => ((count += Number(body.includes('"eth_call"'))), body);
    copy.held.set("eth_call", new Promise((go) => stuck.signal.addEventListener("abort", go)));
    copy.passed.delete("eth_call");
    const body = batchOf(1_000, "eth_call", { data: "0x5b5f56", gas: toHex(50e6) });
    const sent = fetch(copy.url, { method: "POST", body, signal: leaving.signal }).catch(() => undefined);
    await until("a call to begin", () => copy.passed.has("eth_call"), PATIENCE_MS);
    await call(copy.url, "eth_blockNumber");
    await call(copy.url, "eth_estimateGas", { to: funded(0).address });
    leaving.abort();
    await sent;
    await call(copy.url, "eth_sendRawTransactionSync", await payment(funded(1), funded(1).address, 0));
    stuck.abort();
    const height = async () => Number(await call(copy.url, "eth_blockNumber"));
    const blocksLater = async () => {
      const now = await height();
      await until("two blocks", async () => (await height()) > now + 1, PATIENCE_MS);
      return count;
    };
    assert.equal(await blocksLater(), await blocksLater());
  });

  await t.test("a batch's answers have a limit", async () => {
    // Each reverts with a megabyte.
    const answers = await post<Answer[]>(copy.url, batchOf(100, "eth_call", { data: "0x620f42405ffd" }));
    assert(answers.some(({ error }) => error?.message.includes("response too large")));
    assert(JSON.stringify(answers).length < 100e6);
  });

  await t.test("answers that nobody reads cost only their callers", async () => {
    // Each call reverts with 3 MB, and each answer has 24 MB.
    const body = batchOf(4, "eth_call", { data: "0x622dc6c05ffd", gas: toHex(30e6) });
    const unread: IncomingMessage[] = [];
    while (unread.length < 16) {
      const sent = request(copy.url, { method: "POST", agent: false }).end(body);
      unread.push(...((await once(sent, "response")) as [IncomingMessage]));
    }
    await call(copy.url, "eth_estimateGas", { to: funded(0).address });
    const isWhole = async (answer: IncomingMessage) => (await answer.toArray().catch(() => undefined)) !== undefined;
    const whole = await Promise.all(unread.map(isWhole));
    assert.deepEqual([whole.at(0), whole.at(-1)], [false, true]);
  });

  await t.test("one socket has only a share of the subscriptions", async () => {
    const [greedy, quiet] = [open("greedy"), { address: funded(0).address }];
    await assert.rejects(
      async () => {
        for (let count = 0; count < 1_000; count++) await greedy.subscribe("logs", quiet);
      },
      { message: /too many subscriptions/ },
    );
    await open("other").subscribe("logs", quiet);
  });

  await t.test("a block with too many logs ends only the subscriptions that would miss one", async () => {
    const [heads, all, quiet] = [open("heads"), open("all"), open("quiet")];
    // Each round makes three contracts that log 40,000 times, and one that logs once.
    const terms = { to: null, data: "0x5b5f5fa05a6103e8105f5700", gas: 16_500_000n } as const;
    const address = range(100).map((round) =>
      getContractAddress({ from: funded(0).address, nonce: BigInt(4 * round + 3) }),
    );
    await Promise.all([heads.subscribe("newHeads"), all.subscribe("logs"), quiet.subscribe("logs", { address })]);
    let [nonce, last] = [0, 0];
    const isFlooded = async () => {
      const raws = await Promise.all(range(3).map(() => payment(funded(0), funded(0).address, nonce++, terms)));
      raws.push(await creation(funded(0), nonce++));
      await Promise.all(raws.map((raw) => call(copy.url, "eth_sendRawTransaction", raw)));
      const { blockNumber, logs } = await call<Receipt>(copy.url, "eth_sendRawTransactionSync", raws.at(-1));
      last = Number(blockNumber);
      await call(copy.url, "eth_getBlockByNumber", blockNumber, false);
      return Number(logs[0]?.logIndex) > 110_000;
    };
    await until("a block with too many logs", isFlooded, PATIENCE_MS);
    await until("the socket to close", () => all.heard.isClosed, PATIENCE_MS);
    await until("the quiet logs", () => quiet.heard.isClosed || quiet.heard.notices.length === nonce / 4, PATIENCE_MS);
    await until("a later head", () => heads.heard.notices.some(({ number }) => Number(number) > last), PATIENCE_MS);
    assert.deepEqual([heads.heard.isClosed, quiet.heard.isClosed], [false, false]);
  });
});
