/**
 * Checks that copies keep up and agree under load: `node under-load.js FOLDER_OF_PROGRAMS [RATE] [SECONDS]`.
 *
 * The lab kills leaders and has one lie. Two copies read a follower each, a third reads a node whose branches keep losing,
 * and each is killed once. Exits with 1 if they differ on any block.
 */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Key, signTransaction } from "@tidewater/client";
import type { DevnetNode } from "@tidewater/testing";

import { Copy } from "./copy.js";
import { pour } from "./pour.js";
import { traffic } from "./traffic.js";

const [programs = "target/release", rate = 40_000, seconds = 20] = process.argv
  .slice(2)
  .map((word, place) => (place ? Number(word) : word)) as [string?, number?, number?];
const OWNERS = 1000;
/** All is signed beforehand, at no less than this rate. */
const SIGNED_PER_S = 8000;
const leadS = 2 * Math.ceil((rate * seconds) / SIGNED_PER_S / 2) + 10;

const [dir, children] = [mkdtempSync(join(tmpdir(), "tidewater-exchange-")), [] as ChildProcess[]];
async function lab(...args: string[]): Promise<string> {
  const child = spawn(join(programs, "tidewater-lab"), args, { stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  const [line] = (await Promise.race([once(createInterface(child.stdout), "line"), once(child, "exit")])) as unknown[];
  return typeof line === "string" ? line : assert.fail("the lab has ended");
}

async function run() {
  const fault = (atS: number, rest: string) => `{ at_s = ${leadS + atS}, offset_ms = 900, target = "leader", ${rest} }`;
  const faults = [
    fault(2, 'action = "kill", for_s = 2, every_s = 8'),
    fault(6, 'action = "equivocate-saved", for_s = 2'),
  ];
  const scenario = [
    `duration_s = ${leadS + seconds}`,
    `fault = [${faults.join()}]`,
    "cluster = { gateways = 12, followers = 2 }",
  ];
  scenario.push("genesis = { block_ms = 3000, funded = true }", "traffic = { rate = [[0, 1]] }");
  writeFileSync(join(dir, "scenario.toml"), scenario.join("\n"));
  const out = join(dir, "out");
  const startMs =
    Number(/\d{13}/.exec(await lab("cluster", join(dir, "scenario.toml"), "--out", out))?.[0]) + 1000 * leadS;
  const { genesis, nodes } = JSON.parse(readFileSync(join(out, "cluster.json"), "utf8")) as {
    genesis: string;
    nodes: DevnetNode[];
  };
  const urls = (role: string) => nodes.filter((node) => node.role === role).map(({ api }) => api);
  const [client, keyFile] = [new Client(readFileSync(genesis, "utf8")), join(out, "funded.key")];
  const issuer = Key.fromKeyFile(readFileSync(keyFile, "utf8"));
  const copies = [...urls("follower"), await lab("rewinds", join(out, "cluster.json"))].map(
    (url, place) =>
      new Copy(["--genesis", genesis, "--issuer", issuer.public, "--node", url, "--state", join(dir, String(place))]),
  );

  const deposit = ["enqueue", "--genesis", genesis, "--key", keyFile, "--amount", String(OWNERS * 1e4), "deposit"];
  assert.deepEqual(await once(spawn(join(programs, "tidewater"), deposit), "exit"), [0, null]);
  for await (const { event } of client.feed()) if (event === "message") break;
  const keys = Array.from({ length: OWNERS }, () => Key.generate());
  const [owners, ids] = [keys.map((key) => key.public), [] as string[]];
  const funds = owners.flatMap((to) => [
    { op: "pay", to, asset: "TIDE", amount: 1e4 },
    { op: "issue", to, amount: 1e6 },
  ]);
  await Promise.all(funds.map((command) => client.send(issuer, JSON.stringify(command))));

  const {
    chain,
    genesis: { time_ms },
  } = client.verifier;
  const next = traffic(1, owners, ids);
  const transactions = Array.from({ length: rate * seconds }, (_, number) => {
    const dueMs = startMs + Math.floor((1000 * number) / rate);
    const [key, expiry] = [keys[number % OWNERS] ?? issuer, Math.floor((dueMs - time_ms) / 2000) + 25];
    const { id, bytes } = signTransaction(chain, key, BigInt(number), expiry, Buffer.from(JSON.stringify(next(dueMs))));
    ids[number % OWNERS] = id;
    return bytes;
  });
  assert(Date.now() < startMs, "this machine signs too slowly");

  await sleep(startMs - Date.now());
  for (const copy of copies) copy.lagsMs.length = 0;
  const restarts = copies.map((copy, place) => sleep((1000 * seconds * (place + 1)) / 5).then(() => copy.restart()));
  await Promise.all([pour(urls("gateway"), transactions, rate), ...restarts]);
  console.log(`${transactions.length} transactions were sent in ${((Date.now() - startMs) / 1000).toFixed(1)} s`);

  const { slot } = await client.status();
  const all = await Promise.all(copies.map((copy) => copy.through(slot + 1)));
  for (const [place, { lagsMs, rewinds }] of copies.entries()) {
    const [median, most] = [lagsMs.sort((a, b) => a - b)[lagsMs.length >> 1], lagsMs.at(-1)];
    console.log(`copy ${place}: a block's hash came ${median} ms after its time, ${most} at most; ${rewinds} rewinds`);
    assert.deepEqual(all[place], all[0]);
  }
  const [last, { items }] = [all[0]?.at(-1), await client.query({ first: { slashing: 0 }, last: { slashing: 99 } })];
  assert(last?.trades, "nothing was traded");
  assert(items.length === 1 && copies[2]?.rewinds, "nobody has lied, or nothing has lost");
  console.log(
    `all agree on ${all[0]?.length} blocks, with ${last.entries - funds.length} of those transactions and ${last.trades} trades`,
  );
}

await run().catch((error: unknown) => (console.error(error), (process.exitCode = 1)));
await Promise.all(children.filter((child) => child.kill("SIGINT")).map((child) => once(child, "exit")));
rmSync(dir, { recursive: true, maxRetries: 5 });
process.exit();
