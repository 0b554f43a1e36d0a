/** Receipts and state come from the open block. What they say holds, unless a rewind undoes it and subscribers are told. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Devnet, until } from "@tidewater/testing";
import { ContractFactory, HDNodeWallet, JsonRpcProvider, WebSocketProvider } from "ethers";
import {
  createPublicClient,
  createWalletClient,
  getContractAddress,
  type Hex,
  http,
  keccak256,
  type LocalAccount,
  publicActions,
  type RpcLog,
  type RpcTransactionReceipt as Receipt,
  toHex,
  webSocket,
  zeroHash,
} from "viem";
import { localhost } from "viem/chains";

import { Copy, insist } from "./copy.js";
import { type Block, Engine } from "./engine.js";
import { LAB, PATIENCE_MS, Program } from "./programs.js";
import { CONTRACT, FIRST, SENDER } from "./reads.js";
import { abi, bytecode } from "./token.js";
import { call, creation, funded, MNEMONIC, payment, range, unfunded } from "./wallet.js";

const STILL_OPEN = -32090;

/** As the open block gives it. */
const early = <T>(closed: T): T =>
  JSON.parse(JSON.stringify(closed, (field, value: unknown) => (field === "blockHash" ? zeroHash : value))) as T;

test("each read of the open block is what the closed one gives, or waits for that", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  const [hash, second] = [keccak256(FIRST), await creation(SENDER, 1)];
  const ofState = (name: string) => [
    ["eth_call", { data: `0x73${CONTRACT.slice(2)}315f524360205260405ff3` }, name],
    ["eth_getBalance", CONTRACT, name],
    ["eth_getCode", CONTRACT, name],
    ["eth_getStorageAt", CONTRACT, "0x0", name],
    ["eth_getTransactionCount", SENDER.address, name],
  ];
  const ofBlock = (name: string) => [
    ["eth_getBlockReceipts", name],
    ["eth_getBlockTransactionCountByNumber", name],
    ["eth_getLogs", { fromBlock: "0x0", toBlock: name }],
    ["eth_getLogs", { fromBlock: name, toBlock: name, address: CONTRACT }],
    ["eth_getTransactionByBlockNumberAndIndex", name, "0x1"],
  ];
  const byHash = ["eth_getTransactionByHash", "eth_getTransactionReceipt"].map((method) => [method, hash]);
  const ask = ([method, ...params]: unknown[]) => call(engine.url, method as string, ...params);
  const askAll = (...reads: unknown[][]) => Promise.all(reads.map(ask));
  const newest = () => askAll(...ofState("pending").slice(1), ...byHash);
  const [parent, blocks] = [await engine.add(), await call(engine.url, "eth_newBlockFilter")];
  const before = await newest();

  await engine.open();
  await engine.extend(FIRST);
  await call(engine.url, "tw_dropBlock");
  assert.deepEqual(await newest(), before);

  await engine.open();
  await engine.extend(FIRST);
  await engine.extend(second);
  const shown = await askAll(...ofState("pending"), ...ofBlock("pending"), ...byHash);
  const pending = (await ask(["eth_getBlockByNumber", "pending", true])) as Record<string, unknown>;
  const needHash = [
    ...[...ofState("latest"), ...ofState("0x2"), ...ofBlock("0x2")],
    ...[["eth_getLogs", {}] as unknown[], ["eth_getProof", CONTRACT, [], "latest"]],
    ...[["eth_getBlockByNumber", "0x2", false] as unknown[], ["eth_feeHistory", "0x1", "0x2", []]],
  ];
  for (const read of needHash) await assert.rejects(ask(read), { code: STILL_OPEN });
  const others = [
    ["eth_getLogs", { address: SENDER.address }],
    ["eth_getBlockByHash", zeroHash, false],
    ["eth_call", { data: "0x435f5260205ff3" }, "latest"],
  ];
  assert.deepEqual([await engine.head(), ...(await askAll(...others))], [parent, [], null, toHex(1, { size: 32 })]);

  const closed = await engine.close();
  const final = await askAll(...ofState("0x2"), ...ofBlock("0x2"), ...byHash);
  assert.deepEqual(shown, early(final));
  const full = early(await ask(["eth_getBlockByNumber", "0x2", true])) as Record<string, unknown>;
  const differing = Object.keys(full).filter((field) => JSON.stringify(full[field]) !== JSON.stringify(pending[field]));
  for (const field of differing.filter((each) => each !== "size")) assert.equal(Number(pending[field]), 0, field);

  await engine.choose(parent.hash);
  assert.deepEqual(await newest(), before);
  const replacement = await engine.add();
  assert.notEqual(replacement.hash, closed.hash);
  assert.deepEqual(await call(engine.url, "eth_getFilterChanges", blocks), [replacement.hash]);
  assert.deepEqual(await call(engine.url, "eth_getFilterChanges", blocks), []);
});

test("an estimate is enough in the open block and in the next", async (t) => {
  const engine = await Engine.start();
  t.after(() => engine.stop());
  // The first stores in a block's first call, and the second in its later ones.
  const codes = [
    "0x6b425f5414600a57425f555b005f52600c6014f3",
    "0x70425f5414600b57425f55005b5a5a5500005f526011600ff3",
  ] as const;
  const sign = (nonce: number, to: Hex | null, more: object) => payment(SENDER, CONTRACT, nonce, { to, ...more });
  await engine.add(...(await Promise.all(codes.map((data, nonce) => sign(nonce, null, { data, gas: 100_000n })))));
  let nonce = codes.length;
  for (const to of range(2).map((made) => getContractAddress({ from: SENDER.address, nonce: BigInt(made) }))) {
    await engine.open();
    await engine.extend(await sign(nonce++, to, { gas: 100_000n }));
    const gas = BigInt(await call<Hex>(engine.url, "eth_estimateGas", { from: SENDER.address, to }));
    const raws = [await sign(nonce++, to, { gas }), await sign(nonce++, to, { gas })] as const;
    await engine.extend(raws[0]);
    await engine.close();
    await engine.add(raws[1]);
    for (const raw of raws) {
      assert.equal((await call<Receipt>(engine.url, "eth_getTransactionReceipt", keccak256(raw))).status, "0x1");
    }
  }
});

/** Keeps the logs that a subscription has given and not removed. */
class Subscriber {
  readonly logs: RpcLog[] = [];
  readonly heads: (Block & { parentHash: Hex })[] = [];
  readonly wrong: unknown[] = [];
  removals = 0;
  private readonly transport;

  constructor(url: string) {
    this.transport = createPublicClient({
      transport: webSocket(url.replace("http", "ws"), { reconnect: false }),
    }).transport;
  }

  async subscribe(...params: unknown[]): Promise<this> {
    const onData = (data: { result?: unknown }) => {
      const result = data.result as RpcLog & Subscriber["heads"][0];
      if (params[0] === "newHeads") return void this.heads.push(result);
      if (!result.removed) return void this.logs.push(result);
      this.removals++;
      if (JSON.stringify({ ...this.logs.pop(), removed: true }) !== JSON.stringify(result)) this.wrong.push(result);
    };
    await this.transport.subscribe({
      params: params as ["newHeads"],
      onData,
      onError: (error) => this.wrong.push(error),
    });
    return this;
  }
}

test("wallets on two adapters, through rewinds, killed leaders and crashes", async (t) => {
  const devnet = await Devnet.start(9);
  const [running, traffic] = [[] as { stop(): Promise<void> }[], new AbortController()];
  t.after(async () => {
    traffic.abort();
    for (const each of [...running, devnet]) await each.stop();
  });
  const rewinds = await Program.start(LAB, ["rewinds", join(devnet.dir, "devnet/cluster.json"), "--every", "2"]);
  running.push(rewinds);
  const start = (name: string, node = devnet.node("follower", 1).api) => Copy.start(devnet, name, node);
  const [rewound, calm, other] = await Promise.all([start("rewound", rewinds.url), start("calm"), start("other")]);
  running.push(rewound, calm, other);
  await Promise.all([rewound.ready(), calm.ready(), other.ready()]);

  await t.test("viem approves and spends back to back, with calls going to each adapter in turn", async () => {
    let turn = 0;
    const fetchFn = (_: unknown, init?: RequestInit) => fetch((turn++ % 2 ? calm : other).url, init);
    const transport = http(calm.url, { fetchFn, timeout: PATIENCE_MS });
    const wallet = createWalletClient({ account: funded(0), chain: localhost, transport }).extend(publicActions);
    const made = await wallet.waitForTransactionReceipt({ hash: await wallet.deployContract({ abi, bytecode }) });
    const [token, own, to] = [
      { abi, address: made.contractAddress ?? "0x" },
      wallet.account.address,
      unfunded().address,
    ];
    for (const value of [1n, 2n, 3n]) {
      await wallet.writeContract({ ...token, functionName: "approve", args: [own, value] });
      const hash = await wallet.writeContract({ ...token, functionName: "transferFrom", args: [own, to, value] });
      assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
    }
  });

  await t.test("so does ethers with no settings, and it hears of that over WebSocket", async (t) => {
    const [provider, socket] = [new JsonRpcProvider(calm.url), new WebSocketProvider(calm.url.replace("http", "ws"))];
    t.after(() => socket.destroy().then(() => provider.destroy()));
    const wallet = HDNodeWallet.fromPhrase(MNEMONIC, "", "m/44'/60'/0'/0/1").connect(provider);
    const token = await (await new ContractFactory(abi, bytecode, wallet).deploy()).waitForDeployment();
    const [to, heard] = [unfunded().address, [] as unknown[]];
    await token
      .connect(socket)
      .on(token.getEvent("Transfer")(null, to), ({ args }: { args: unknown[] }) => heard.push(args[2]));
    for (const value of [1n, 2n, 3n, 4n]) {
      const approval = await token.getFunction("approve").send(wallet.address, value);
      if (value % 2n) await approval.wait();
      await (await token.getFunction("transferFrom").send(wallet.address, to, value)).wait();
    }
    assert.equal(await token.getFunction("balanceOf").staticCall(to), 10n);
    await until("the events", () => heard.length >= 4, PATIENCE_MS);
    assert.deepEqual(heard, [1n, 2n, 3n, 4n]);
  });

  await t.test("ethers gets a pending nonce no sooner than it forgets it, even with no batching", async (t) => {
    const provider = new WebSocketProvider(calm.url.replace("http", "ws"));
    t.after(() => provider.destroy());
    for (const { address } of range(10).map(unfunded)) {
      const began = performance.now();
      await provider.getTransactionCount(address, "pending");
      assert(performance.now() - began >= 250);
    }
  });

  await t.test("an account spends what the open block has given it, and declared gas holds up nobody", async () => {
    const [from, gas] = [unfunded(), 2n ** 24n];
    await call(
      calm.url,
      "eth_sendRawTransactionSync",
      await payment(funded(0), from.address, 7, { value: 10n ** 20n }),
    );
    // A block has gas for what 119 of them declare.
    const raws = await Promise.all(range(1_000).map((nonce) => payment(from, CONTRACT, nonce, { gas, data: "0x01" })));
    const blocks = new Set<Hex>();
    for (const first of range(5).map((part) => 200 * part)) {
      const sent = raws
        .slice(first, first + 200)
        .map((raw) => call<Receipt>(calm.url, "eth_sendRawTransactionSync", raw));
      for (const { blockNumber } of await Promise.all(sent)) blocks.add(blockNumber);
    }
    assert(blocks.size < 1_000 / 119, `they took ${blocks.size} blocks`);
  });

  // It counts its calls, and logs that count and `prevrandao`.
  const data = "0x745f54600101805f555f524460205260405fa00000005f526015600bf3";
  const deploy = await payment(funded(2), CONTRACT, 0, { to: null, data, gas: 100_000n });
  const made = await call<Receipt>(calm.url, "eth_sendRawTransactionSync", deploy);
  const [address, receipts] = [made.contractAddress ?? "0x", [] as Receipt[]];
  const subscribe = (kind: string) => new Subscriber(rewound.url).subscribe(kind, { address });
  const [closed, pending, heads] = [
    await subscribe("logs"),
    await subscribe("pendingLogs"),
    await subscribe("newHeads"),
  ];

  const keepCalling = async (from: LocalAccount, nonce: number, through: Copy) => {
    while (!traffic.signal.aborted) {
      const raw = await payment(from, address, nonce++, { gas: 100_000n });
      const receipt = await insist<Receipt>(through, "eth_sendRawTransactionSync", raw);
      receipts.push(receipt);
      const name = nonce % 20 ? "pending" : "latest";
      const count = Number(await insist(through, "eth_getStorageAt", address, "0x0", name));
      assert(count >= Number(receipt.logs[0]?.data.slice(0, 66)), `${name} lacks what has a receipt`);
      await sleep(10);
    }
  };
  const calling = Promise.all([keepCalling(funded(2), 1, calm), keepCalling(funded(3), 0, other)]);
  const faults = async () => {
    await devnet.killLeader();
    await devnet.killLeader();
    await calm.engine.stop().then(() => calm.startEngine());
    await other.adapter.stop().then(() => other.startAdapter());
    const count = receipts.length;
    await until("more calls", () => receipts.length > count + 100, PATIENCE_MS);
    await until("a rewind of logs", () => closed.removals > 0 && pending.removals > 0, PATIENCE_MS);
  };
  await Promise.all([calling, faults().finally(() => traffic.abort())]);
  const toBlock = toHex(Math.max(...receipts.map((receipt) => Number(receipt.blockNumber))));
  const safe = async () => Number((await insist<Block>(rewound, "eth_getBlockByNumber", "safe", false)).number);
  await until("a safe block", async () => (await safe()) > Number(toBlock) + 1, PATIENCE_MS);

  await t.test("each early receipt is the one that the final block has", async () => {
    t.diagnostic(
      `${receipts.filter(({ blockHash }) => blockHash === zeroHash).length} of ${receipts.length} were early`,
    );
    assert(receipts.some(({ blockHash }) => blockHash === zeroHash));
    for (const receipt of receipts) {
      const final = await call<Receipt>(rewound.url, "eth_getTransactionReceipt", receipt.transactionHash);
      assert.deepEqual(receipt, receipt.blockHash === zeroHash ? early(final) : final);
      const { mixHash } = await call<{ mixHash: Hex }>(rewound.url, "eth_getBlockByHash", final.blockHash, false);
      assert.equal(final.logs[0]?.data.slice(66), mixHash.slice(2));
    }
  });

  await t.test("subscribers are left with the chain's logs, and each head follows one that they know", async () => {
    const logs = await call<RpcLog[]>(calm.url, "eth_getLogs", { fromBlock: "0x0", toBlock, address });
    assert.equal(logs.length, receipts.length);
    assert.deepEqual([closed.logs, pending.logs], [logs, early(logs)]);
    assert.deepEqual([closed.wrong, pending.wrong, heads.wrong], [[], [], []]);
    const first = Number(heads.heads[0]?.number);
    for (const [place, { number, parentHash }] of heads.heads.entries()) {
      const parent = heads.heads.slice(0, place).findLast((head) => Number(head.number) === Number(number) - 1);
      assert(Number(number) <= first || parent?.hash === parentHash, `head ${number}`);
    }
  });

  await t.test("a subscriber is cut off when its engine is gone", async () => {
    await rewound.engine.stop();
    await until("the socket to close", () => heads.wrong.length > 0, PATIENCE_MS);
  });
});
