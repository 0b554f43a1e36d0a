import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Client, Key, parseTransaction, type Preconfirmation } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";

import type { Command } from "../src/command.js";
import { emptyState, execute, stateHash } from "../src/exchange.js";
import { funding, traffic } from "./traffic.js";

test("two copies on different followers reach the same state across a leader's SIGKILL", async (context) => {
  const devnet = await Devnet.start();
  context.after(() => devnet.stop());
  const [client, issuer, traders] = [new Client(devnet.genesis), Key.generate(), [1, 2, 3].map(() => Key.generate())];

  const copies = [0, 1].map((place) => {
    const args = [
      "--genesis",
      devnet.genesisPath,
      "--issuer",
      issuer.public,
      "--node",
      devnet.node("follower", place).api,
    ];
    const main = fileURLToPath(new URL("../src/main.js", import.meta.url));
    const child = spawn(process.execPath, [main, ...args], { stdio: ["ignore", "pipe", "ignore"] });
    context.after(() => child.kill());
    const hashes = new Map<number, string>();
    createInterface(child.stdout).on("line", (line) => {
      const { entries, hash } = JSON.parse(line) as { entries: number; hash: string };
      hashes.set(entries, hash);
    });
    return hashes;
  });

  const [promises, ids, owners] = [[] as Preconfirmation[], [] as string[], traders.map((key) => key.public)];
  const send = async (key: Key, command: Command) => {
    const promised = await client.send(key, JSON.stringify(command));
    promises.push(promised);
    ids.push(promised.id);
  };
  for (const command of funding(owners)) await send(issuer, command);
  const next = traffic(2, owners, ids);
  let end = Infinity;
  const trade = async (key: Key) => {
    while (promises.length < end) await send(key, next());
  };
  const kill = async () => {
    await until("some trading", () => promises.length > 40);
    await devnet.killLeader().finally(() => (end = promises.length + 100));
  };
  await Promise.all([kill(), ...traders.map(trade)]);

  // The senders' own promises, in order of index, say what every copy must have held at each length.
  const state = emptyState(issuer.public);
  const expected = promises
    .sort((a, b) => a.index - b.index)
    .map(({ index, transaction }, place) => {
      assert.equal(index, place);
      execute(state, parseTransaction(Buffer.from(transaction ?? "", "hex")));
      return stateHash(state);
    });
  assert(state.trades > 10);
  for (const hashes of copies) {
    await until("a copy to catch up", () => hashes.has(promises.length));
    for (const [entries, hash] of hashes) assert.equal(hash, expected[entries - 1]);
  }
  assert.match(
    await (await fetch(`${devnet.node("follower").api}/metrics`)).text(),
    /^tidewater_takeovers_total [1-9]/m,
  );
});
