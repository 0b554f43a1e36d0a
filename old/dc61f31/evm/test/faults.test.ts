/** Two engines on different followers, while payments flow and leaders, adapters and engines are killed. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Devnet, until } from "@tidewater/testing";
import { type Hex, keccak256, type LocalAccount, toHex } from "viem";

import { Copy } from "./copy.js";
import { LAB, PATIENCE_MS, Program, TIDEWATER } from "./programs.js";
import { type Answer, call, funded, payment, post, range, Refusal, unfunded } from "./wallet.js";

const UNAVAILABLE = -32002;

/** Repeats a call while the adapter or its engine is down. Any other refusal is a failure. */
async function insist<T = Hex>(copy: Copy, method: string, ...params: unknown[]): Promise<T> {
  const attempt = async () => {
    try {
      return { result: await call<T>(copy.url, method, ...params) };
    } catch (error) {
      if (error instanceof Refusal && error.code !== UNAVAILABLE) throw error;
    }
  };
  return (await until(method, attempt, PATIENCE_MS)).result;
}

async function block(copy: Copy, which: string | number): Promise<{ number: number; hash: Hex; transactions: Hex[] }> {
  const tag = typeof which === "number" ? toHex(which) : which;
  const found = await insist<{ number: Hex; hash: Hex; transactions: Hex[] }>(copy, "eth_getBlockByNumber", tag, false);
  return { number: Number(found.number), hash: found.hash, transactions: found.transactions };
}

/** Pays in bursts through one adapter, and holds it to the pending nonce before each. */
class Payer {
  readonly payee = unfunded().address;
  readonly saved: Hex[] = [];

  constructor(
    private readonly from: LocalAccount,
    private readonly copy: Copy,
  ) {}

  async burst(): Promise<void> {
    const next = Number(await insist(this.copy, "eth_getTransactionCount", this.from.address, "pending"));
    assert.equal(next, this.saved.length);
    const raws = await Promise.all(range(5, next).map((nonce) => payment(this.from, this.payee, nonce)));
    this.saved.push(...(await Promise.all(raws.map((raw) => insist(this.copy, "eth_sendRawTransaction", raw)))));
  }

  async run(stop: AbortSignal): Promise<void> {
    while (!stop.aborted) await Promise.all([this.burst(), sleep(100)]);
  }
}

test("two engines agree on every block through killed leaders, rewinds and crashes", async (t) => {
  const devnet = await Devnet.start(9);
  const [running, traffic] = [[] as { stop(): Promise<void> }[], new AbortController()];
  t.after(async () => {
    traffic.abort();
    for (const each of [...running, devnet]) await each.stop();
  });
  // It stands before the first follower.
  const rewinds = await Program.start(LAB, ["rewinds", join(devnet.dir, "devnet/cluster.json"), "--every", "2"]);
  running.push(rewinds);
  const [rewound, calm] = await Promise.all([
    Copy.start(devnet, "rewound", rewinds.url),
    Copy.start(devnet, "calm", devnet.node("follower", 1).api),
  ]);
  running.push(rewound, calm);
  await Promise.all([rewound.ready(), calm.ready()]);

  const [steady, crashing] = [[new Payer(funded(0), calm), new Payer(funded(1), rewound)], new Payer(funded(2), calm)];
  const paying = Promise.all(steady.map((payer) => payer.run(traffic.signal)));
  const queued = await payment(funded(3), unfunded().address, 0);
  const order = ["enqueue", "--genesis", devnet.genesisPath, "--key", devnet.fundedKeyPath, "--hex", queued.slice(2)];
  const queueing = promisify(execFile)(TIDEWATER, order);

  await t.test("private calls never reach the engine", async () => {
    const methods = ["debug_setHead", "admin_nodeInfo", "txpool_content", "engine_getPayloadV4", "eth_sendTransaction"];
    const driving = ["testing_buildBlockV1", "engine_newPayloadV4", "engine_forkchoiceUpdatedV3"];
    const calls = [...methods, ...driving].map((method, id) => ({ id, method, params: ["0x0"] }));
    const alone = await Promise.all(calls.map((each) => post(calm.url, JSON.stringify(each))));
    const batched = await post<Answer[]>(calm.url, JSON.stringify(calls));
    assert.deepEqual(
      [...alone, ...batched].map(({ error }) => error?.code),
      Array(16).fill(-32601),
    );
    assert((await post(calm.url, '{"id":1,"method":"eth_chainId","method":"debug_setHead"}')).error);
    await call(calm.url, "net_version");
    assert.deepEqual(
      ["net_version", ...methods].filter((method) => calm.passed.has(method)),
      ["net_version"],
    );
    assert.equal((await fetch(calm.engine.url, { method: "POST", body: JSON.stringify(calls) })).status, 401);
  });

  await t.test("leaders are killed, and a block is undone", async () => {
    await devnet.killLeader();
    await devnet.killLeader();
    // So the adapter is killed next in a slot whose false branch it will read again.
    rewound.adapter.log = "";
    await until("a rewind", () => /undone_blocks=[1-9]/.test(rewound.adapter.log), PATIENCE_MS);
  });

  await t.test("an adapter resumes, and knows of what it had just sent", async () => {
    await crashing.burst();
    await Promise.all([calm, rewound].map((copy) => copy.adapter.stop().then(() => copy.startAdapter())));
    await crashing.burst();
  });

  await t.test("an engine resumes", async () => {
    await Promise.all([calm, rewound].map((copy) => copy.engine.stop().then(() => copy.startEngine())));
    await crashing.burst();
  });

  await t.test("a transaction that was queued on the ledger runs", async () => {
    await queueing;
    await until(
      "its receipt",
      () => insist<unknown>(calm, "eth_getTransactionReceipt", keccak256(queued)),
      PATIENCE_MS,
    );
  });

  traffic.abort();
  await paying;
  const payers = [...steady, crashing];
  for (const { payee, saved } of payers) {
    const isPaid = async () => Number(await insist(calm, "eth_getBalance", payee, "latest")) >= saved.length;
    await until("every saved payment", isPaid, PATIENCE_MS);
  }
  const last = (await block(calm, "latest")).number;
  const blocks = async (copy: Copy) => {
    await until("a safe block", async () => (await block(copy, "safe")).number >= last, PATIENCE_MS);
    return Promise.all(range(last + 1).map((number) => block(copy, number)));
  };
  const chain = await blocks(calm);

  await t.test("both have the same blocks, with each saved payment once", async () => {
    assert.deepEqual(await blocks(rewound), chain);
    const expected = [keccak256(queued), ...payers.flatMap((payer) => payer.saved)];
    assert.deepEqual(chain.flatMap((each) => each.transactions).sort(), expected.sort());
    assert(!calm.passed.has("eth_sendRawTransaction"));
    t.diagnostic(`${expected.length} payments in ${last} blocks`);
  });

  await t.test("an engine that has lost its disk comes to the same blocks", async () => {
    await calm.engine.stop();
    calm.loseDisk();
    await calm.startEngine();
    await crashing.burst();
    assert.deepEqual(await blocks(calm), chain);
  });
});
