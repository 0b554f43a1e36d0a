/** Stock wallets against `tidewater-evm devnet`. Each check has an account of its own, so all run at once. */

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, InvalidError, Key, verifyEthereumPreconfirmation } from "@tidewater/client";
import { until } from "@tidewater/testing";
import {
  ContractFactory,
  EventLog,
  HDNodeWallet,
  type JsonRpcApiProviderOptions,
  JsonRpcProvider,
  NonceManager,
} from "ethers";
import {
  createWalletClient,
  type Hex,
  hexToBytes,
  http,
  keccak256,
  type LocalAccount,
  nonceManager,
  parseEther,
  publicActions,
  toHex,
} from "viem";
import { localhost } from "viem/chains";

import { ADAPTER, PATIENCE_MS, Program, TIDEWATER } from "./programs.js";
import { abi, bytecode } from "./token.js";
import { type Answer, call, funded, MNEMONIC, payment, post, range, unfunded } from "./wallet.js";

const dir = mkdtempSync(join(tmpdir(), "tidewater-evm-"));
const start = () =>
  Program.start(ADAPTER, ["devnet", "--dir", dir, "--tidewater", TIDEWATER, "--listen", "127.0.0.1:0"]);
let devnet = await start();
const tidewater = new Client(readFileSync(join(dir, "genesis.json"), "utf8"));

const send = (raw: Hex) => call<Hex>(devnet.url, "eth_sendRawTransaction", raw);

function viem(account: LocalAccount) {
  const transport = http(devnet.url, { timeout: PATIENCE_MS });
  return createWalletClient({ account, chain: localhost, transport, pollingInterval: 250 }).extend(publicActions);
}

/** With its cache, ethers would use a nonce twice in sends that follow each other within 250 ms. */
function ethers(
  index: number,
  options: JsonRpcApiProviderOptions = { cacheTimeout: -1 },
): [JsonRpcProvider, HDNodeWallet] {
  const provider = new JsonRpcProvider(devnet.url, undefined, { pollingInterval: 250, ...options });
  return [provider, HDNodeWallet.fromPhrase(MNEMONIC, "", `m/44'/60'/0'/0/${index}`).connect(provider)];
}

const checks: Record<string, () => Promise<void>> = {
  async "viem pays, and gets a receipt in one call"() {
    const [wallet, to] = [viem(funded(0)), unfunded().address];
    const hash = await wallet.sendTransaction({ to, value: 5n });
    assert.equal((await wallet.getTransaction({ hash })).from, wallet.account.address.toLowerCase());
    const second = await wallet.sendTransactionSync({ to, value: 6n, type: "legacy" });
    assert.deepEqual([(await wallet.getTransactionReceipt({ hash })).status, second.status], ["success", "success"]);
    assert.equal(await wallet.getBalance({ address: to }), 11n);
  },

  async "viem sends bursts from one account"() {
    const [wallet, to] = [viem(funded(1)), unfunded().address];
    const hashes: Hex[] = [];
    for (let sent = 0; sent < 20; sent++) hashes.push(await wallet.sendTransaction({ to, value: 1n }));
    const counting = viem(Object.assign(funded(1), { nonceManager }));
    hashes.push(...(await Promise.all(range(50).map(() => counting.sendTransaction({ to, value: 1n })))));
    for (const hash of hashes) assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
    assert.equal(await wallet.getBalance({ address: to }), 70n);
  },

  async "viem deploys a token and reads its logs"() {
    const [wallet, to] = [viem(funded(2)), unfunded().address];
    const deployed = await wallet.waitForTransactionReceipt({ hash: await wallet.deployContract({ abi, bytecode }) });
    assert(deployed.contractAddress);
    const token = { abi, address: deployed.contractAddress };
    const transfer = (value: bigint) => wallet.writeContract({ ...token, functionName: "transfer", args: [to, value] });
    await transfer(1n);
    await transfer(2n);
    await wallet.waitForTransactionReceipt({ hash: await transfer(3n) });
    await assert.rejects(transfer(1000n), /too few tokens/);
    const logs = await wallet.getContractEvents({ ...token, eventName: "Transfer", args: { to }, fromBlock: 0n });
    assert.deepEqual(
      logs.map((log) => log.args.value),
      [1n, 2n, 3n],
    );
    assert.equal(await wallet.readContract({ ...token, functionName: "balanceOf", args: [to] }), 6n);
  },

  async "ethers pays, also in bursts, and knows the refusals"() {
    const [[provider, wallet], to] = [ethers(3), unfunded().address];
    const sent = [await wallet.sendTransaction({ to, value: 1 }), await wallet.sendTransaction({ to, value: 1 })];
    const counting = new NonceManager(wallet);
    sent.push(...(await Promise.all(range(50).map(() => counting.sendTransaction({ to, value: 1 })))));
    // These overlap, so that a send shares its batch with the reads of an earlier one.
    for (const signer of [wallet, ethers(3, {})[1]]) {
      const overlapping = new NonceManager(signer);
      const pay = (n: number) => overlapping.sendTransaction({ to, value: 1, data: toHex(n, { size: 1 }) });
      sent.push(...(await Promise.all(range(200).map((n) => sleep(n < 90 ? 0 : 3 * n, n).then(pay)))));
    }
    for (const each of sent) assert.equal((await each.wait())?.status, 1);
    assert.equal(await provider.getBalance(to), 452n);
    await assert.rejects(wallet.sendTransaction({ to, nonce: 0 }), { code: "NONCE_EXPIRED" });
    const tooMuch = { to, value: parseEther("10000"), gasLimit: 21_000 };
    await assert.rejects(wallet.sendTransaction(tooMuch), { code: "INSUFFICIENT_FUNDS" });
  },

  async "ethers deploys a token, reads its logs and listens for them"() {
    const [[provider, wallet], to] = [ethers(4), unfunded().address];
    const token = await (await new ContractFactory(abi, bytecode, wallet).deploy()).waitForDeployment();
    const transfer = async (value: number) => (await token.getFunction("transfer").send(to, value)).wait();
    await transfer(7);
    const values = (await token.queryFilter("Transfer")).map((log): unknown => log instanceof EventLog && log.args[2]);
    assert.deepEqual(values, [1000n, 7n]);

    const heard: unknown[] = [];
    await token.on("Transfer", (_from, _to, value) => heard.push(value));
    await until("an event", async () => heard.includes(1n) || !(await transfer(1)), PATIENCE_MS);
    for (const value of [2, 3, 4]) await transfer(value);
    await until("the last event", () => heard.includes(4n), PATIENCE_MS);
    await provider.removeAllListeners();
    // Otherwise a poll that was under way could wait for a block after the devnet has stopped.
    provider.pause();
    assert.deepEqual(heard.slice(heard.indexOf(2n)), [2n, 3n, 4n]);
  },

  async "a burst that arrives backwards runs in the order of its nonces"() {
    const [wallet, to] = [viem(funded(5)), unfunded().address];
    const raws = await Promise.all(range(200).map((nonce) => payment(wallet.account, to, nonce)));
    const calls = raws.map((raw, id) => ({ id, method: "eth_sendRawTransaction", params: [raw] }));
    const answers = await post<Answer<Hex>[]>(devnet.url, JSON.stringify(calls.toReversed()));
    assert.deepEqual(
      answers.map(({ result, error }) => error ?? result).toReversed(),
      raws.map((raw) => keccak256(raw)),
    );
    assert.equal(await wallet.getTransactionCount({ address: wallet.account.address, blockTag: "pending" }), 200);
    await until("all payments", async () => (await wallet.getBalance({ address: to })) === 200n, PATIENCE_MS);

    // One that would hold up a read is saved before its turn, since ethers may need that read to sign the missing nonce.
    const early = await payment(wallet.account, to, 201);
    const mixed = [
      { id: 1, method: "eth_sendRawTransaction", params: [early] },
      { id: 2, method: "eth_gasPrice" },
    ];
    const [saved, read] = await post<Answer[]>(devnet.url, JSON.stringify(mixed));
    assert.deepEqual([saved?.error ?? saved?.result, typeof read?.result], [keccak256(early), "string"]);
    const json = await call(devnet.url, "tw_getPreconfirmation", keccak256(early));
    verifyEthereumPreconfirmation(tidewater.verifier, keccak256(early), json);
    await assert.rejects(send(await payment(wallet.account, to, 201, { value: 2n })), /nonce too low/);
    assert.equal(await send(early), keccak256(early));
    await send(await payment(wallet.account, to, 200));
    assert.equal(await wallet.getTransactionCount({ address: wallet.account.address, blockTag: "pending" }), 202);
    await until("both payments", async () => (await wallet.getBalance({ address: to })) === 202n, PATIENCE_MS);

    // The account can pay for these two, but not at both fee caps. The early one keeps its nonce all the same.
    const [balance, maxFeePerGas] = [await wallet.getBalance({ address: wallet.account.address }), 10n ** 12n];
    const value = balance - 21_000n * maxFeePerGas - 10n ** 16n;
    const sweep = await payment(wallet.account, to, 203, { value, maxFeePerGas });
    await post(devnet.url, JSON.stringify([{ ...mixed[0], params: [sweep] }, mixed[1]]));
    await send(await payment(wallet.account, to, 202, { maxFeePerGas }));
    assert.equal(await wallet.getTransactionCount({ address: wallet.account.address, blockTag: "pending" }), 204);
    await until("the sweep", async () => (await wallet.getBalance({ address: to })) === 203n + value, PATIENCE_MS);
  },

  async "a hash has a preconfirmation, before and after its block, and a repeat runs once"() {
    const [wallet, to] = [viem(funded(6)), unfunded().address];
    const raw = await payment(wallet.account, to, 0);
    const hash = await send(raw);
    const verify = (json: unknown, of = hash) => verifyEthereumPreconfirmation(tidewater.verifier, of, json);
    const early = verify(await call(devnet.url, "tw_getPreconfirmation", hash));
    assert.equal(await send(raw), hash);
    assert.throws(() => verify(early, keccak256("0x")), /not for that Ethereum transaction/);
    assert.throws(() => verify({ ...early, sender: null, transaction: null }), /not for that Ethereum transaction/);
    assert.throws(() => verify({ ...early, index: early.index + 1 }), InvalidError);

    const { blockNumber } = await wallet.waitForTransactionReceipt({ hash });
    const isSettled = async () => (await wallet.getBlock({ blockTag: "finalized" })).number >= blockNumber;
    await until("the block to settle", isSettled, PATIENCE_MS);
    const late = verify(await call(devnet.url, "tw_getPreconfirmation", hash));
    assert.deepEqual([late.id, late.index], [early.id, early.index]);
    assert.equal(await send(raw), hash);
    assert.equal(await wallet.getBalance({ address: to }), 1n);
    assert.equal(await call(devnet.url, "tw_getPreconfirmation", keccak256("0x")), null);
  },

  async "what cannot run is refused, with its cause"() {
    const [from, to] = [funded(7), unfunded().address];
    await send(await payment(from, to, 0, { value: parseEther("6000") }));
    const refusals: [Hex, RegExp][] = [
      [await payment(unfunded(), to, 0), /insufficient funds/],
      [await payment(from, to, 1, { value: parseEther("6000") }), /insufficient funds/],
      [await payment(from, to, 0), /nonce too low/],
      [await payment(from, to, 1, { chainId: 1 }), /invalid chain id/],
      [await payment(from, to, 1, { data: "0x01", gas: 21_039n }), /intrinsic gas too low/],
      [await payment(from, to, 1, { gas: 2n ** 24n + 1n }), /gas limit too high/],
      [await payment(from, to, 1, { maxFeePerGas: 1n }), /less than block base fee/],
      ["0x02c0", /not an Ethereum transaction/],
      ["0xzz", /invalid params/],
    ];
    for (const [raw, cause] of refusals) await assert.rejects(send(raw), cause);
    await assert.rejects(send(await payment(from, to, 2)), { code: 6, data: "0x1" });
    assert.equal(await call(devnet.url, "tw_getPreconfirmation", keccak256(await payment(from, to, 2))), null);
    for (const [body, code] of Object.entries({ "{": -32700, "[]": -32600, "7": -32600 })) {
      assert.equal((await post(devnet.url, body)).error?.code, code);
    }
  },

  async "entries that bypass the adapter run or are skipped"() {
    const [wallet, to] = [viem(funded(8)), unfunded().address];
    const pay = (nonce: number, changes = {}) => payment(wallet.account, to, nonce, changes);
    const entries = await Promise.all([
      pay(0),
      pay(0),
      pay(2, { value: 10n }),
      pay(1, { value: 100n, chainId: 1 }),
      pay(1, { value: 1000n }).then((raw): Hex => `${raw}00`),
      payment(unfunded(), to, 0),
      pay(1),
    ]);
    const sender = tidewater.ordered(Key.generate());
    await Promise.all(["junk", ...entries.map((raw) => hexToBytes(raw))].map((payload) => sender.send(payload)));
    await wallet.waitForTransactionReceipt({ hash: keccak256(await pay(1)), checkReplacement: false });
    assert.equal(await wallet.getBalance({ address: to }), 2n);
    const skipped = keccak256(entries[2]);
    verifyEthereumPreconfirmation(
      tidewater.verifier,
      skipped,
      await call(devnet.url, "tw_getPreconfirmation", skipped),
    );
  },

  async "an account delegates to code, and its pending nonce counts the authorization"() {
    const [wallet, contractAddress] = [viem(funded(9)), unfunded().address];
    const authorization = await wallet.signAuthorization({ contractAddress, executor: "self" });
    await wallet.sendTransaction({ to: contractAddress, authorizationList: [authorization] });
    await wallet.sendTransactionSync({ to: contractAddress, value: 1n });
    const code = await wallet.getCode({ address: wallet.account.address });
    assert.equal(code, `0xef0100${contractAddress.slice(2).toLowerCase()}`);
  },
};

test("a devnet serves stock wallets, and resumes its chain", { concurrency: true }, async (t) => {
  t.after(async () => {
    await devnet.stop("SIGINT");
    rmSync(dir, { recursive: true });
  });
  await Promise.all(Object.entries(checks).map(([name, check]) => t.test(name, check)));

  const to = unfunded().address;
  await viem(funded(0)).sendTransaction({ to, value: 1n });
  await devnet.stop("SIGINT");
  assert.equal(devnet.exitCode, 0, devnet.log);
  devnet = await start();
  await viem(funded(0)).sendTransactionSync({ to, value: 2n });
  assert.equal(await viem(funded(0)).getBalance({ address: to }), 3n);
});
