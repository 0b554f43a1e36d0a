import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { Client, Key, type Preconfirmation } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";

import { Replica } from "../src/replica.js";
import { Copy } from "./copy.js";
import { funding, traffic } from "./traffic.js";

/** It stays free, since it lies below the ports that the kernel hands out and those that devnets claim. */
async function freePort(): Promise<string> {
  const port = randomInt(13_000, 16_000);
  const server = createServer().listen(port, "127.0.0.1");
  try {
    await once(server, "listening");
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return freePort();
    throw error;
  }
  await once(server.close(), "close");
  return String(port);
}

test("copies on different followers agree on every block, through killed leaders and their own restarts", async (context) => {
  const [port, issuer, traders, copies] = [
    await freePort(),
    Key.generate(),
    [1, 2, 3].map(() => Key.generate()),
    [] as Copy[],
  ];
  const start = (genesis: string, ...args: string[]) =>
    copies.push(new Copy(["--genesis", genesis, "--issuer", issuer.public, ...args]));
  context.after(() => copies.forEach(({ child }) => child.kill()));
  const devnet = await Devnet.start(11, {
    url: `http://127.0.0.1:${port}`,
    start: (genesis) => start(genesis, "--admit", port),
  });
  context.after(() => devnet.stop());
  for (const { api, name } of [0, 1].map((place) => devnet.node("follower", place)))
    start(devnet.genesisPath, "--node", api, "--state", join(devnet.dir, name));
  const [client, owners] = [new Client(devnet.genesis), traders.map((key) => key.public)];

  // No gateway takes the depositor's payment, so it goes by the ledger.
  const depositor = Key.fromKeyFile(readFileSync(devnet.fundedKeyPath, "utf8"));
  const payment = JSON.stringify({ op: "pay", to: issuer.public, asset: "TIDE", amount: 3000 });
  await assert.rejects(client.send(depositor, payment), /too little TIDE/);
  await devnet.enqueue(3001, payment);
  await devnet.enqueue(0, JSON.stringify({ op: "sell", price: 500, quantity: 1 }));
  await until("the messages", () => copies.every(({ blocks }) => blocks.at(-1)?.ask === 500));

  const [promises, ids] = [[] as Preconfirmation[], [] as string[]];
  const send = async (key: Key, command: object) => {
    const promised = await client.send(key, JSON.stringify(command));
    promises.push(promised);
    ids.push(promised.id);
  };
  for (const command of funding(owners)) await send(issuer, command);
  const next = traffic(2, owners, ids);
  let end = Infinity;
  const trade = async (key: Key) => {
    const mayBeRefused = (error: unknown) => assert.match(String(error), /too little|no such order|has expired/);
    while (promises.length < end) await send(key, next(Date.now())).catch(mayBeRefused);
  };
  const kill = async () => {
    await until("some trading", () => promises.length > 40);
    for (const copy of copies.slice(1)) await devnet.killLeader().then(() => copy.restart());
  };
  await Promise.all([kill().finally(() => (end = promises.length + 100)), ...traders.map(trade)]);

  // A reader of the final log, from its start, says what every copy must have printed. It has the senders' own promises.
  const [replica, log, hashes] = [
    new Replica(issuer.public, () => client.verifier.genesis.version),
    [] as string[],
    [] as string[],
  ];
  const last = Math.max(...promises.map(({ slot }) => slot));
  for await (const event of client.feed({ level: "final" })) {
    replica.apply(event);
    if (event.event === "fragment") log.push(...event.entries.map(({ id }) => id));
    if (event.event === "slot_closed" && hashes.push(replica.at.hash) && event.slot === last) break;
  }
  assert.deepEqual(
    [...log.entries()],
    promises.sort((a, b) => a.index - b.index).map(({ index, id }) => [index, id]),
  );
  assert(replica.exchange.total("trades") > 10 && replica.exchange.supply("TIDE") === 3001);
  for (const copy of copies)
    assert.deepEqual(
      (await copy.through(last)).map(({ hash }) => hash),
      hashes,
    );
  for (const {
    firsts: [first = 0, resumed = 0],
  } of copies.slice(1))
    assert(resumed > first, "a copy began anew");
  assert.match(
    await (await fetch(`${devnet.node("follower").api}/metrics`)).text(),
    /^tidewater_takeovers_total [1-9]/m,
  );
});
