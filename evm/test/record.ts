/**
 * Records what wallets get from three adapters while things fail under load, and checks that against the settled chain.
 * One adapter is calm, one has its feed held again and again, and one is shown false branches.
 *
 *   node evm/test/dist/record.js [flood]
 *
 * It prints counts. A name that begins with WRONG is a broken promise, and any other error is only a refusal or a delay.
 */

import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { Client, Key } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import {
  createPublicClient,
  type Hex,
  hexToBytes,
  keccak256,
  type LocalAccount,
  type RpcLog,
  type RpcTransactionReceipt as Receipt,
  toHex,
  webSocket,
  zeroHash,
} from "viem";

import { Copy, insist } from "./copy.js";
import type { Block } from "./engine.js";
import { LAB, PATIENCE_MS, Program } from "./programs.js";
import { type Answer, funded, payment, post, range, unfunded } from "./wallet.js";

const counts: Record<string, number> = {};
const count = (name: string) => (counts[name] = (counts[name] ?? 0) + 1);
function check(promise: string, holds: boolean, ...evidence: unknown[]): void {
  if (count(holds ? `kept: ${promise}` : `WRONG: ${promise}`) <= 3 && !holds) console.log(promise, ...evidence);
}
const any = <T>(all: T[]) => all[Math.floor(Math.random() * all.length)] as T;
const unplaced = (value: unknown) => JSON.stringify(value).replace(/"blockHash":"\w+"/g, "");

const devnet = await Devnet.start(9);
const follower = new URL(devnet.node("follower", 1).api);
let held: Promise<unknown> = Promise.resolve();
const slow = createServer((near) => {
  const far = connect(Number(follower.port), follower.hostname);
  near.on("error", () => far.destroy()).pipe(far);
  far.on("data", (bytes) => void held.then(() => near.write(bytes)));
  far.on("error", () => undefined).on("close", () => void held.then(() => near.end()));
});
await once(slow.listen(0, "127.0.0.1"), "listening");
const rewinds = await Program.start(LAB, ["rewinds", join(devnet.dir, "devnet/cluster.json"), "--every", "2"]);
const [calm, lagging, rewound] = await Promise.all([
  Copy.start(devnet, "calm", follower.origin),
  Copy.start(devnet, "lagging", `http://127.0.0.1:${(slow.address() as AddressInfo).port}`),
  Copy.start(devnet, "rewound", rewinds.url),
]);
const copies = [calm, lagging, rewound];
await Promise.all(copies.map((copy) => copy.ready()));

/** `undefined` for an error. With `beside`, the call shares its batch with a read. */
async function ask<T = Hex>(copy: Copy, method: string, params: unknown[], beside = false): Promise<T | undefined> {
  const body = JSON.stringify([{ method, params }, ...(beside ? [{ method: "eth_chainId" }] : [])]);
  const [answer] = await post<Answer<T>[]>(copy.url, body).catch(() => []);
  if (answer && !answer.error) return answer.result;
  count(`error: ${method} ${answer?.error?.message.replace(/0x\w+|\d+/g, "N").slice(0, 70) ?? "no connection"}`);
  await sleep(200);
}

const accounts = range(28).map(unfunded);
for (const [nonce, { address }] of accounts.entries()) {
  await insist(calm, "eth_sendRawTransaction", await payment(funded(0), address, nonce, { value: 10n ** 19n }));
}
// It counts its calls and logs that count. It returns the count and the block's number.
const data = "0x755f54600101805f555f524360205260405fa060405ff35f526016600af3";
const making = await payment(funded(0), funded(0).address, accounts.length, { to: null, data, gas: 100_000n });
const address = (await insist<Receipt>(calm, "eth_sendRawTransactionSync", making)).contractAddress ?? "0x";
const settle = async (tag: string) => {
  const last = Number(await insist(calm, "eth_blockNumber")) + 1;
  const has = async (copy: Copy) => Number((await insist<Block>(copy, "eth_getBlockByNumber", tag, false)).number);
  for (const copy of copies) await until(`a ${tag} block`, async () => (await has(copy)) >= last, PATIENCE_MS);
  return last;
};
await settle("safe");

let isOver = false;
const repeat = async (step: () => Promise<unknown>) => {
  while (!isOver) await step();
};
const [receipts, hashes] = [[] as [Copy, Receipt][], new Map<string, Set<Hex>>()];
const [calls, blocks, waits] = [[] as Hex[], [] as Block[], [] as number[]];

async function keepCalling(from: LocalAccount): Promise<void> {
  let nonce = 0;
  await repeat(async () => {
    const [raw, copy] = [await payment(from, address, nonce, { gas: 100_000n }), any([calm, calm, ...copies])];
    const receipt = await ask<Receipt>(copy, "eth_sendRawTransactionSync", [raw]);
    if (!receipt) return;
    receipts.push([copy, receipt]);
    nonce++;
    if (copy === rewound) return;
    const [other, name, began] = [any([calm, calm, lagging]), nonce % 8 ? "pending" : "latest", Date.now()];
    const stored = await ask(copy, "eth_getStorageAt", [address, "0x0", name]);
    if (name === "latest") waits.push(Date.now() - began);
    if (stored) check(`${name} has a receipt's effect`, Number(stored) >= Number(receipt.logs[0]?.data.slice(0, 66)));
    const next = await ask(other, "eth_getTransactionCount", [from.address, "pending"]);
    if (next) check("all adapters give the next nonce", Number(next) === nonce, next, nonce);
    const found = await ask<unknown>(other, "eth_getTransactionByHash", [keccak256(raw)]);
    if (found !== undefined) check("all adapters know a hash", found !== null);
  });
}

/** Two signers with one key. Each tries the other adapter if it has no answer soon, as a client with a fallback does. */
async function keepRacing(from: LocalAccount): Promise<void> {
  let nonce = 0;
  await repeat(async () => {
    const send = async (nonce: number, value: bigint, order: Copy[], afterMs: number) => {
      const [raw, key] = [await payment(from, from.address, nonce, { value }), `${from.address} ${nonce}`];
      const attempt = async (copy: Copy, place: number) => {
        await sleep(afterMs + 700 * place);
        const hash = await ask(copy, "eth_sendRawTransaction", [raw], Math.random() < 0.5);
        if (hash) hashes.set(key, (hashes.get(key) ?? new Set<Hex>()).add(hash));
      };
      await Promise.all(order.map(attempt));
    };
    const pause = () => any([0, 0, 20, 300, 2_000, 4_000, 5_000]);
    const race = (nonce: number) => [
      send(nonce, 1n, [calm, lagging], pause()),
      send(nonce, 2n, [lagging, calm], pause()),
    ];
    // Or every race would begin just as the held feed is let go.
    await sleep(pause());
    await Promise.all([...race(nonce), ...race(nonce + 1)]);
    nonce = Number(await insist(calm, "eth_getTransactionCount", from.address, "pending"));
  });
}

async function read(): Promise<void> {
  const copy = any([calm, lagging]);
  const output = await ask(copy, "eth_call", [{ to: address }, "latest"]);
  if (output) calls.push(output);
  const block = await ask<Block>(copy, "eth_getBlockByNumber", ["latest", false]);
  if (block) blocks.push(block);
  await sleep(100);
}

/** Each list is of one socket, and ends when that is closed. */
const heard: { copy: Copy; kind: string; logs: RpcLog[]; isOpen: boolean }[] = [];
async function subscribe(copy: Copy, kind: string): Promise<void> {
  const url = `${copy.url.replace("http", "ws")}/?${heard.length}`;
  const socket = { copy, kind, logs: [] as RpcLog[], isOpen: true };
  heard.push(socket);
  const onData = ({ result }: { result?: unknown }) => {
    const log = result as RpcLog;
    if (!log.removed) return void socket.logs.push(log);
    const last = socket.logs.pop();
    if (last) check("a removal undoes the last log", isDeepStrictEqual({ ...last, removed: true }, log), last, log);
  };
  const { transport } = createPublicClient({ transport: webSocket(url, { reconnect: false, keepAlive: false }) });
  const onError = () => (socket.isOpen = false);
  await transport.subscribe({ params: [kind, { address }] as unknown as ["newHeads"], onData, onError }).catch(onError);
}
const subscribeAll = (each: number) =>
  Promise.all(
    range(each).flatMap(() => copies.flatMap((copy) => ["logs", "pendingLogs"].map((kind) => subscribe(copy, kind)))),
  );

/** It subscribes many times, and reads nothing until the end. Gives whether the adapter has closed it. */
async function stall(copy: Copy): Promise<() => Promise<boolean>> {
  const { hostname, port } = new URL(copy.url);
  const socket = connect(Number(port), hostname).on("error", () => undefined);
  const upgrade = "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13";
  socket.write(`GET / HTTP/1.1\r\nHost: test\r\n${upgrade}\r\nSec-WebSocket-Key: ${btoa("sixteen bytes!!!")}\r\n\r\n`);
  await once(socket, "readable");
  const body = Buffer.from('{"id":1,"method":"eth_subscribe","params":["pendingLogs"]}');
  // A text frame with a mask of zeros.
  const frame = Buffer.concat([Buffer.from([0x81, 0x80 | body.length, 0, 0, 0, 0]), body]);
  socket.write(Buffer.concat(range(200).map(() => frame)));
  return () => Promise.race([once(socket.resume(), "close").then(Boolean, Boolean), sleep(10_000, socket.destroyed)]);
}

/** Funded nonces past a gap, marked as early, straight to the gateways. */
async function flood(from: LocalAccount): Promise<void> {
  const [client, key] = [new Client(devnet.genesis), Key.generate()];
  const raws = await Promise.all(range(300, 1).map((nonce) => payment(from, address, nonce)));
  let sent = 0xea71n << 48n;
  const send = (raw: Hex) => client.send(key, hexToBytes(raw), { nonce: sent++ });
  await repeat(() => Promise.allSettled([sleep(1_000), ...raws.map((raw) => send(raw).then(() => count("flooded")))]));
}

await subscribeAll(8);
const stalled = await stall(rewound);
const load = Promise.all([
  ...accounts.slice(0, 8).map(keepCalling),
  ...accounts.slice(8, 26).map(keepRacing),
  ...(process.argv[2] === "flood" ? accounts.slice(26).map(flood) : []),
  ...range(4).map(() => repeat(read)),
  repeat(() => (held = sleep(any([700, 5_000, 7_000]))).then(() => sleep(2_000))),
]);
const faults: Record<string, () => Promise<unknown>> = {
  "no more than lag and rewinds": () => sleep(15_000),
  "a killed leader": () => devnet.killLeader(),
  "a killed engine": () => calm.engine.stop().then(() => calm.startEngine()),
  "another killed leader": () => devnet.killLeader(),
  "a killed adapter": () => calm.adapter.stop().then(() => calm.startAdapter()),
  "a replay": () => calm.engine.stop().then(() => (calm.loseDisk(), calm.startEngine())),
};
for (const [name, fault] of Object.entries(faults)) {
  console.log(`${name}, after ${receipts.length} receipts`);
  await fault();
  await calm.ready();
  await Promise.all([subscribeAll(1), sleep(6_000)]);
}
isOver = true;
await load;
const last = await settle("finalized");

const chain = await Promise.all(
  range(last + 1).map((n) => insist<Block>(calm, "eth_getBlockByNumber", toHex(n), false)),
);
for (const copy of copies) {
  const own = await insist<Block>(copy, "eth_getBlockByNumber", toHex(last), false);
  check("all engines agree", own.hash === chain[last]?.hash);
}
for (const block of blocks) check("a latest block stays", isDeepStrictEqual(block, chain[Number(block.number)]), block);
const logs = await insist<RpcLog[]>(calm, "eth_getLogs", { fromBlock: "0x0", address });
for (const output of calls) {
  const before = logs.filter((log) => Number(log.blockNumber) <= Number(`0x${output.slice(66)}`));
  check("a call at latest is of a closed block", Number(output.slice(0, 66)) === before.length + 1, output);
}
for (const [copy, receipt] of receipts) {
  const final = await insist<Receipt | null>(calm, "eth_getTransactionReceipt", receipt.transactionHash);
  const holds = unplaced(final) === unplaced(receipt) && [zeroHash, final?.blockHash].includes(receipt.blockHash);
  if (copy === rewound) count(holds ? "a receipt outlasted rewinds" : "a rewind changed a receipt");
  else check("a receipt holds", holds, receipt, final);
}
for (const [key, given] of hashes) check("one hash for a nonce", given.size === 1, key, given);
for (const { copy, kind, logs: own, isOpen } of heard) {
  count(isOpen ? "sockets left open" : "sockets closed");
  if (own.length === 0 || (copy === rewound && !isOpen)) continue;
  const rest = logs.slice(Number(own[0]?.data.slice(0, 66)) - 1);
  check(
    `${kind} has no gap`,
    unplaced(own) === unplaced(isOpen ? rest : rest.slice(0, own.length)),
    own.length,
    rest.length,
  );
}
check("a socket that does not read is closed", await stalled());

waits.sort((one, other) => one - other);
console.log("ms for a read at latest:", ...[0.5, 0.9, 0.99].map((share) => waits[Math.floor(share * waits.length)]));
console.log(`${last} blocks, ${rewound.adapter.log.split("saved entries have lost").length - 1} rewinds`);
for (const [name, times] of Object.entries(counts).sort()) console.log(String(times).padStart(7), name);
for (const each of [rewinds, ...copies, devnet]) await each.stop();
process.exit(Number(Object.keys(counts).some((name) => name.startsWith("WRONG"))));
