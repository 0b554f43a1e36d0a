/** Nonces are right at an adapter with a wrong clock, and in bursts of any order. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { Client } from "@tidewater/client";
import { Devnet, until } from "@tidewater/testing";
import { type Hex, keccak256 } from "viem";

import { Copy } from "./copy.js";
import { PATIENCE_MS } from "./programs.js";
import { type Answer, call, funded, payment, post, range } from "./wallet.js";

const SLOW_CLOCK = `
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
  int status = syscall(SYS_clock_gettime, id, time);
  if (id == CLOCK_REALTIME) time->tv_sec -= 5;
  return status;
}`;

/** Passes on all that a node says half a second late. */
async function delayed(node: string) {
  const { hostname, port } = new URL(node);
  const server = createServer((near) => {
    const far = connect(Number(port), hostname);
    near.pipe(far).on("data", (bytes: Buffer) => setTimeout(() => near.write(bytes), 500));
    for (const socket of [near, far])
      socket.on("error", () => undefined).on("close", () => [near, far].forEach((each) => each.destroy()));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("nonces", async (t) => {
  const devnet = await Devnet.start();
  const { api } = devnet.node("follower");
  const [near, far] = [await Copy.start(devnet, "near", api), await Copy.start(devnet, "far", await delayed(api))];
  t.after(() => Promise.all([near.stop(), far.stop()]).then(() => devnet.stop()));
  const library = join(devnet.dir, "slow-clock.so");
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, "-x", "c", "-"], { input: SLOW_CLOCK });
  await far.adapter.stop();
  await far.startAdapter({ LD_PRELOAD: library });
  await Promise.all([near.ready(), far.ready()]);

  await t.test("an adapter whose clock is slow knows what another has just saved", async () => {
    const [{ address }, follower] = [funded(0), new Client(devnet.genesis, [api])];
    const gateways = devnet.nodes
      .filter(({ role }) => role === "gateway")
      .map((node) => new Client(devnet.genesis, [node.api]));
    for (const nonce of range(6)) {
      const hash = await call(near.url, "eth_sendRawTransaction", await payment(funded(0), address, nonce));
      // The gateway that it asks must not be behind as well.
      const { saved } = await follower.status();
      const hasIt = async (gateway: Client) => (await gateway.status()).saved >= saved;
      await Promise.all(gateways.map((gateway) => until("a gateway", () => hasIt(gateway), PATIENCE_MS)));
      if (nonce % 2) assert.notEqual(await call(far.url, "eth_getTransactionByHash", hash), null);
      else assert.equal(Number(await call(far.url, "eth_getTransactionCount", address, "pending")), nonce + 1);
    }
  });

  await t.test("more early nonces than a slot lets wait get their hashes, and run", async () => {
    const large = { data: `0x${"00".repeat(120_000)}`, gas: 1_300_000n } as const;
    const raws = await Promise.all(range(26).map((nonce) => payment(funded(1), funded(1).address, nonce, large)));
    // As in ethers, the first nonce is signed only once the reads of these batches are answered.
    const sendBesideRead = async (raw: Hex) => {
      const send = { jsonrpc: "2.0", id: 1, method: "eth_sendRawTransaction", params: [raw] };
      const batch = JSON.stringify([send, { jsonrpc: "2.0", id: 2, method: "eth_chainId" }]);
      const [sent] = await post<Answer[]>(near.url, batch);
      assert.equal(sent?.error?.message ?? sent?.result, keccak256(raw));
    };
    await Promise.all(raws.slice(1).map(sendBesideRead));
    await call(near.url, "eth_sendRawTransaction", raws[0]);
    const count = async () => Number(await call(near.url, "eth_getTransactionCount", funded(1).address, "latest"));
    await until("all to run", async () => (await count()) === raws.length, PATIENCE_MS);
  });
});
