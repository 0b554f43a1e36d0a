/**
 * How long wallets wait for receipts on a devnet: stock viem and ethers when it is idle, and then
 * `eth_sendRawTransactionSync` with random arrivals. Each wait counts from when its call was due.
 *
 * TIDEWATER=PROGRAM node evm/test/dist/latency.js [RATE [SECONDS [ADAPTER]]]
 */

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { Agent, request } from "node:http";
import { cpus, tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { HDNodeWallet, JsonRpcProvider } from "ethers";
import { createWalletClient, type Hex, http, keccak256, publicActions } from "viem";
import { localhost } from "viem/chains";

import { ADAPTER, Program, TIDEWATER } from "./programs.js";
import { type Answer, call, funded, MNEMONIC, payment, range, unfunded } from "./wallet.js";

const [rate, seconds, adapter] = [
  Number(process.argv[2] ?? 1_000),
  Number(process.argv[3] ?? 20),
  process.argv[4] ?? ADAPTER,
];
const SENDS = 15;

const dir = mkdtempSync(join(tmpdir(), "tidewater-latency-"));
const devnet = await Program.start(adapter, [
  "devnet",
  "--dir",
  dir,
  "--tidewater",
  TIDEWATER,
  "--listen",
  "127.0.0.1:0",
]);

function report(what: string, waits: number[]): void {
  const at = (share: number) => waits.toSorted((a, b) => a - b)[Math.ceil(share * waits.length) - 1]?.toFixed(0);
  console.log(`${what}: median ${at(0.5)} ms, p90 ${at(0.9)}, p99 ${at(0.99)}, longest ${at(1)}`);
}

/** `send` gives a way to wait for the receipt. */
async function time(library: string, send: () => Promise<() => Promise<unknown>>): Promise<void> {
  const [fromCall, fromHash] = [[] as number[], [] as number[]];
  while (fromCall.length < SENDS) {
    await sleep(Math.random() * 300);
    const [began, wait, sent] = [performance.now(), await send(), performance.now()];
    await wait();
    fromCall.push(performance.now() - began);
    fromHash.push(performance.now() - sent);
  }
  report(`${library}, from the call`, fromCall);
  report(`${library}, from the hash`, fromHash);
}

const terms = { to: unfunded().address, value: 1n };
const viem = createWalletClient({ account: funded(0), chain: localhost, transport: http(devnet.url) }).extend(
  publicActions,
);
const provider = new JsonRpcProvider(devnet.url);
const ethers = HDNodeWallet.fromPhrase(MNEMONIC, "", "m/44'/60'/0'/0/1").connect(provider);
await Promise.all([
  time("viem", () => viem.sendTransaction(terms).then((hash) => () => viem.waitForTransactionReceipt({ hash }))),
  time("ethers", () => ethers.sendTransaction(terms).then((sent) => () => sent.wait())),
]);
provider.destroy();

// A few accounts send much, and each payee is new.
const [accounts, raws] = [range(1_000).map(() => ({ account: unfunded(), nonce: 0 })), [] as Hex[]];
const gifts = await Promise.all(
  accounts.map(({ account }, nonce) => payment(funded(2), account.address, nonce, { value: 10n ** 18n })),
);
await Promise.all(gifts.map((raw) => call(devnet.url, "eth_sendRawTransactionSync", raw)));
while (raws.length < rate * seconds) {
  const from = accounts[Math.floor(Math.random() ** 2 * accounts.length)];
  assert(from);
  raws.push(await payment(from.account, `0x${keccak256(raws.at(-1) ?? "0x").slice(26)}`, from.nonce++));
}

// Node's `fetch` alone would take most of a core.
const agent = new Agent({ keepAlive: true, maxFreeSockets: Infinity });
async function pay(raw: Hex, due: number): Promise<number> {
  const { result, error } = await new Promise<Answer<{ status: Hex; transactionHash: Hex } | undefined>>(
    (resolve, reject) => {
      request(devnet.url, { method: "POST", agent }, (answer) => resolve(json(answer) as Promise<Answer<undefined>>))
        .on("error", reject)
        .end(JSON.stringify({ id: 1, method: "eth_sendRawTransactionSync", params: [raw] }));
    },
  );
  const wait = performance.now() - due;
  assert.deepEqual(error ?? [result?.status, result?.transactionHash], ["0x1", keccak256(raw)]);
  return wait;
}

/** How long the cores that this may use have been idle, and have been at all. */
function coreTimes(): [number, number] {
  const mask = BigInt(
    `0x${/Cpus_allowed:\s(\S+)/.exec(readFileSync("/proc/self/status", "utf8"))?.[1]?.replaceAll(",", "")}`,
  );
  const own = cpus().filter((_, core) => (mask >> BigInt(core)) & 1n);
  const sum = (times: number[]) => times.reduce((a, b) => a + b);
  return [sum(own.map(({ times }) => times.idle)), sum(own.flatMap(({ times }) => Object.values(times)))];
}

const [idleBefore, allBefore] = coreTimes();
const waits: Promise<number>[] = [];
let due = performance.now();
for (const raw of raws) {
  due -= (Math.log(1 - Math.random()) * 1_000) / rate;
  while (due > performance.now()) await sleep(1);
  waits.push(pay(raw, due));
}
report(`eth_sendRawTransactionSync at ${rate} a second`, await Promise.all(waits));
const [idle, all] = coreTimes();
console.log(`the cores were ${(100 - (100 * (idle - idleBefore)) / (all - allBefore)).toFixed(0)}% busy`);
agent.destroy();
await devnet.stop("SIGINT");
rmSync(dir, { recursive: true });
