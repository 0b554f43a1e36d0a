import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Client, Key, UnqueuedError } from "@tidewater/client";
import { BINARY, Devnet, until } from "@tidewater/testing";

import { type BalanceProof, stateRootOf } from "../src/commitment.js";
import { Copy, freePort } from "./copy.js";

const script = (name: string) => fileURLToPath(new URL(`../src/${name}.js`, import.meta.url));
const run = async (program: string, ...args: string[]) => (await promisify(execFile)(program, args)).stdout;

test("money is deposited, traded and withdrawn, also by a user whom no gateway serves", async (context) => {
  const [devnet, port, buyer] = [await Devnet.start(), await freePort(), Key.generate()];
  context.after(() => devnet.stop());
  const seller = Key.fromKeyFile(readFileSync(devnet.fundedKeyPath, "utf8"));
  const [genesis, follower] = [["--genesis", devnet.genesisPath], devnet.node("follower").api];
  const common = [...genesis, "--issuer", buyer.public];
  const [live, server] = [new Copy(common), new Copy([...common, "--proofs", port])];
  const attest = () => {
    const args = [script("main"), ...common, "--reports", "--state", join(devnet.dir, "state")];
    const engine = spawn(process.execPath, args, { stdio: ["ignore", "pipe", "ignore"] });
    const key = join(devnet.dir, "devnet/attester.key");
    const attester = spawn(BINARY, ["attest", ...genesis, "--key", key], {
      stdio: [engine.stdout, "ignore", "ignore"],
    });
    return [engine, attester];
  };
  let attester = attest();
  context.after(() => [live.child, server.child, ...attester].forEach((child) => child.kill()));
  const get = async (path: string): Promise<unknown> => {
    const response = await fetch(`http://127.0.0.1:${port}/${path}`);
    return response.ok ? response.json() : undefined;
  };
  const proofOf = (number: number) => until("a proof", () => get(`withdrawal/${number}`), 120_000);

  // The seller reaches only a follower.
  const [client, shunned] = [new Client(devnet.genesis), new Client(devnet.genesis, [follower])];
  const order = (command: object) => client.send(buyer, JSON.stringify(command));
  await order({ op: "issue", to: buyer.public, amount: 700_000 });
  await order({ op: "buy", price: 2, quantity: 300_000 });
  const sale = JSON.stringify({ op: "sell", price: 2, quantity: 300_000 });
  await assert.rejects(shunned.send(seller, sale), /follower|not a gateway/);
  assert.equal(await shunned.enqueue(seller, sale, { amount: 1_000_000 }), 0);
  await assert.rejects(shunned.enqueue(seller, "", { amount: 1n << 60n }), UnqueuedError);
  await until("the trade", () => live.blocks.at(-1)?.trades);
  // The second finds too little.
  for (const amount of [200_000, 200_000]) await order({ op: "withdraw", amount });
  assert.equal(await shunned.enqueue(seller, JSON.stringify({ op: "withdraw", amount: 700_000 })), 1);
  attester.forEach((child) => child.kill("SIGKILL"));
  attester = attest();

  const [before, file] = [await shunned.balance(seller.public), join(devnet.dir, "proof.json")];
  writeFileSync(file, JSON.stringify(await proofOf(1)));
  assert.match(await run(BINARY, "withdraw", ...genesis, file), /^Paid withdrawal 1: 700000/);
  const paid = { number: 0, to: buyer.public, amount: 200_000n };
  assert.deepEqual(await client.withdraw(await proofOf(0)), paid);
  assert.equal(await client.balance(buyer.public), 200_000n);
  assert.equal(await client.balance(seller.public), before + 700_000n);
  await assert.rejects(client.withdraw(await proofOf(0)), /paid already/);
  assert.deepEqual(await get(`withdrawals/${buyer.public}`), [{ ...paid, amount: 200_000 }]);
  assert.equal(await get(`withdrawals/0x${buyer.public}`), undefined, "a misspelt key is not one without withdrawals");

  const checked = ["--proofs", `http://127.0.0.1:${port}/`, "--owner", buyer.public];
  assert.match(await run(process.execPath, script("balance"), ...genesis, ...checked), /"TIDE":100000,"USD":100000/);
  const result = (await client.bridge())?.payable;
  const proof = (await get(`balance/${buyer.public}/${result?.slot}`)) as BalanceProof;
  assert.equal(stateRootOf(proof), result?.state_root);
  assert.notEqual(stateRootOf({ ...proof, balance: { ...proof.balance, USD: 100_001 } }), result?.state_root);
});
