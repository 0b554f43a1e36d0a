/** Money comes in, changes hands, and leaves again. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client, Key } from "@tidewater/client";
import { type DevnetNode, until } from "@tidewater/testing";
import {
  createWalletClient,
  encodeFunctionData,
  type Hex,
  hexToBytes,
  http,
  keccak256,
  type LocalAccount,
  parseEventLogs,
  parseGwei,
  publicActions,
} from "viem";
import { localhost } from "viem/chains";

import { abi, compiled, FOLDER } from "./contract.js";
import { ADAPTER, PATIENCE_MS, Program, TIDEWATER } from "./programs.js";
import { payment, unfunded } from "./wallet.js";

const address = "0x0000000000000000000000000000000000071de0";

test("the engines have the contract's compiled form", () => {
  assert.equal(readFileSync(`${FOLDER}/withdrawals.hex`, "utf8").trim(), compiled);
});

test("a deposit can be traded and withdrawn, also through the ledger's queue", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "tidewater-withdrawals-"));
  const start = () =>
    Program.start(ADAPTER, ["devnet", "--unfunded", "--dir", dir, "--tidewater", TIDEWATER, "--listen", "127.0.0.1:0"]);
  let devnet = await start();
  t.after(() => devnet.stop("SIGINT").then(() => rmSync(dir, { recursive: true })));
  const genesis = join(dir, "genesis.json");
  const tidewater = (command: string, ...rest: string[]) =>
    promisify(execFile)(TIDEWATER, [command, "--genesis", genesis, ...rest]);
  const enqueue = (...rest: string[]) => tidewater("enqueue", "--key", join(dir, "funded.key"), ...rest);
  const ledger = new Client(readFileSync(genesis, "utf8"));
  const wallet = (account: LocalAccount) =>
    createWalletClient({ account, chain: localhost, transport: http(devnet.url, { timeout: PATIENCE_MS }) }).extend(
      publicActions,
    );

  const [alice, bob, shunned] = [unfunded(), unfunded(), unfunded()];
  const [bobsKey, shunnedKey] = [Key.generate(), Key.generate()].map((key): Hex => `0x${key.public}`) as [Hex, Hex];
  const withdrawal = (to: Hex, value: bigint) =>
    ({ address, abi, functionName: "withdraw", args: [to], value }) as const;

  // No gateway takes this one, since its sender has nothing yet.
  const data = encodeFunctionData(withdrawal(shunnedKey, 0n));
  const forced = await payment(shunned, address, 0, { data, gas: 200_000n, value: parseGwei("3000000") });
  await assert.rejects(ledger.send(Key.generate(), hexToBytes(forced)), /insufficient funds/);
  await Promise.all([enqueue("--amount", "50000000", alice.address), enqueue("--amount", "4000000", shunned.address)]);
  await until("the deposit", () => wallet(shunned).getBalance(shunned), PATIENCE_MS);
  await enqueue("--hex", forced.slice(2));
  const receipt = (hash: Hex) => wallet(bob).waitForTransactionReceipt({ hash, pollingInterval: 200 });
  assert.equal((await receipt(keccak256(forced))).status, "success");

  await until("the deposit", () => wallet(alice).getBalance(alice), PATIENCE_MS);
  await receipt(await wallet(alice).sendTransaction({ to: bob.address, value: parseGwei("30000000") }));
  const { logs } = await receipt(await wallet(bob).writeContract(withdrawal(bobsKey, parseGwei("20000000"))));
  assert.deepEqual(parseEventLogs({ abi, logs })[0]?.args, {
    number: 1n,
    from: bob.address,
    to: bobsKey,
    amount: 20_000_000n,
  });
  assert.equal((await fetch(`${devnet.url}/withdrawal/2`)).status, 404);

  // The reports begin anew, with all withdrawals so far.
  await devnet.stop("SIGINT");
  devnet = await start();
  const payable = async () => {
    const result = (await ledger.bridge())?.payable;
    return result?.count === 2 ? result.state_root : undefined;
  };
  const stateRoot = await until("a payable result", payable, PATIENCE_MS);
  let block = await wallet(bob).getBlock();
  while (block.stateRoot !== `0x${stateRoot}`) block = await wallet(bob).getBlock({ blockHash: block.parentHash });
  const proof = await wallet(bob).getProof({ address: alice.address, storageKeys: [], blockNumber: block.number });
  assert.equal(keccak256(proof.accountProof[0] ?? "0x"), block.stateRoot);

  const { nodes } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")) as { nodes: DevnetNode[] };
  const gateway = nodes.find(({ role }) => role === "gateway")?.api ?? "";
  const collect = async (number: number, key: Hex, amount: number) => {
    const file = join(dir, `${number}.json`);
    writeFileSync(file, await (await fetch(`${devnet.url}/withdrawal/${number}`)).text());
    await tidewater("withdraw", file);
    await assert.rejects(tidewater("withdraw", file), /has been paid/);
    const isPaid = async () =>
      (await tidewater("balance", "--node", gateway, key.slice(2))).stdout.includes(String(amount));
    await until("the balance on the ledger", isPaid, PATIENCE_MS);
  };
  await Promise.all([collect(0, shunnedKey, 3_000_000), collect(1, bobsKey, 20_000_000)]);
});
