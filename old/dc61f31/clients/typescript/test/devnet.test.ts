import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";

import {
  Client,
  type Entry,
  ExpiredError,
  Key,
  MAX_PAYLOAD_BYTES,
  parseTransaction,
  type Preconfirmation,
  signTransaction,
  type SubscribeOptions,
} from "@tidewater/client";
import { Devnet, launchChromium, ROOT, until } from "@tidewater/testing";
import { build } from "esbuild";

const devnet = await Devnet.start(11);
after(() => devnet.stop());
const [client, key] = [new Client(devnet.genesis), Key.generate()];
const promises: Preconfirmation[] = [];

/** Reads until the log has `end()` entries. */
async function read(reader: Client, options: SubscribeOptions, end: () => number): Promise<Entry[]> {
  const [log, stop] = [[] as Entry[], new AbortController()];
  const reading = async () => {
    for await (const update of reader.subscribe({ ...options, signal: stop.signal })) {
      assert.equal(update.kind, "entries");
      log.push(...update.entries);
    }
  };
  await Promise.all([reading(), until("the log", () => log.length >= end(), 60_000).finally(() => stop.abort())]);
  return log;
}

test("each of the two clients accepts the other's keys and preconfirmations", async () => {
  const [keyFile, promiseFile, gateway] = [
    join(devnet.dir, "user.key"),
    join(devnet.dir, "promise.json"),
    devnet.node("gateway"),
  ];
  writeFileSync(keyFile, key.toKeyFile(), { mode: 0o600 });
  const theirs = client.verify(JSON.parse(await devnet.run("send", gateway, "--key", keyFile, "from Rust")));
  assert.equal(theirs.sender, key.public);
  const ours = await client.send(key, new Uint8Array(MAX_PAYLOAD_BYTES).fill(7));
  writeFileSync(promiseFile, JSON.stringify(ours));
  assert.match(await devnet.run("verify", gateway, promiseFile), new RegExp(ours.id));
  promises.push(theirs, ours);
});

test("an ordered sender keeps its order when its gateway stops answering", async (context) => {
  const gateways = [5, 6, 7].map((place) => devnet.node("gateway", place));
  const sender = new Client(
    devnet.genesis,
    gateways.map(({ api }) => api),
  ).ordered(key);
  const sends = Array.from({ length: 120 }, (_, n) => sender.send(`in order ${n}`));
  await sends[40];
  const { pid } = gateways[0] ?? assert.fail();
  process.kill(pid, "SIGSTOP");
  context.after(() => process.kill(pid, "SIGCONT"));
  const all = await Promise.all(sends);
  assert.deepEqual(
    all,
    all.toSorted((one, other) => one.index - other.index),
  );
  const named = all.map(({ transaction }) => parseTransaction(Buffer.from(transaction ?? "", "hex")).after?.id);
  assert.deepEqual(named, [undefined, ...all.slice(0, -1).map(({ id }) => id)]);
  promises.push(...all);
});

test("the same bytes get the same position from every gateway, and can be looked up", async () => {
  const { bytes, id } = await client.sign(key, "once");
  const answers = await Promise.all(
    [0, 1, 2].map((n) => new Client(devnet.genesis, [devnet.node("gateway", n).api]).submit(bytes)),
  );
  const found = await client.lookup(id);
  assert.deepEqual(
    answers.map(({ index }) => index),
    [found?.index, found?.index, found?.index],
  );
  assert.equal(await client.lookup("0".repeat(64)), null);
  const timed = await new Client(devnet.genesis, [devnet.node("gateway", 3).api]).send(key, "timed");
  const stages = await client.stages(`0x${timed.id.toUpperCase()}`);
  assert.deepEqual(
    stages.slice(0, 2).map(({ stage }) => stage),
    ["received", "saved"],
  );
  assert.deepEqual(await client.stages("0".repeat(64)), []);
  promises.push(
    ...answers,
    timed,
    await client.send(key, "signed", { wait: "signed" }),
    await client.send(key, "final", { wait: "final" }),
  );
});

test("the outcome of a transaction is settled, whether it was sent or has expired unsent", async () => {
  const { bytes } = await client.sign(key, "did it go through?");
  const { index } = await client.submit(bytes);
  const found = await client.outcome(bytes);
  assert.equal(found.outcome === "ordered" && found.preconfirmation.index, index);
  const unsent = signTransaction(client.verifier.chain, key, 0n, (await client.status()).slot, new Uint8Array()).bytes;
  assert.deepEqual(await client.outcome(unsent), { outcome: "never_ordered" });
  await assert.rejects(client.submit(unsent), ExpiredError);
});

test("the packed client runs the guide's example from an empty folder, and works in a browser", async () => {
  const folder = join(devnet.dir, "wallet");
  mkdirSync(folder);
  const run = (program: string, ...args: string[]) =>
    execFileSync(program, args, { cwd: folder, encoding: "utf8" }).trim();
  const tarball = run("npm", "pack", "--silent", "--ignore-scripts", `${ROOT}clients/typescript`);
  run("npm", "install", "--prefix", folder, "--prefer-offline", "--no-audit", `./${tarball}`);
  const example = /```js\n(.*?)```/s.exec(readFileSync(`${ROOT}docs/using/README.md`, "utf8"))?.[1];
  writeFileSync(join(folder, "hello.mjs"), example ?? "");
  assert.match(run("node", "hello.mjs", devnet.genesisPath), /^(saved|final) at index (\d+)\n\2 hello$/);

  const stdin = { contents: 'export * from "@tidewater/client"', resolveDir: folder };
  const { outputFiles } = await build({
    stdin,
    bundle: true,
    platform: "browser",
    globalName: "tidewater",
    write: false,
  });
  const browser = await launchChromium();
  try {
    const page = await browser.newPage();
    await page.goto(`${devnet.node("follower").api}/healthz`);
    await page.addScriptTag({ content: outputFiles[0]?.text });
    const [promised, seen] = await page.evaluate(async (genesis) => {
      const { Client, Key } = (globalThis as unknown as { tidewater: typeof import("@tidewater/client") }).tidewater;
      const client = new Client(genesis);
      const promised = await client.send(Key.generate(), "from a browser");
      const { value } = await client.subscribe({ from: promised.index }).next();
      return [promised, value?.kind === "entries" && value.entries[0]?.id];
    }, devnet.genesis);
    assert.equal(client.verify(promised).id, seen);
  } finally {
    await browser.close();
  }
});

test("sends and a subscription go on when the gateway that they use dies as leader", async () => {
  const gateways = devnet.nodes.filter(({ role }) => role === "gateway");
  let end = Infinity;
  const doomed = client.verifier.duty((await client.status()).slot + 2).leader;
  const victim = new Client(
    devnet.genesis,
    [doomed, ...gateways].map(({ api }) => api),
  );
  const reading = read(victim, {}, () => end);
  const killing = devnet.killLeader((node) => node.name === doomed.name).then(() => promises.length + 20);
  let last = Infinity;
  void killing.then((count) => (last = count));
  while (promises.length < last) promises.push(await victim.send(key, `number ${promises.length}`));
  end = Math.max(...promises.map(({ index }) => index)) + 1;

  const log = await reading;
  assert.deepEqual(
    log.map(({ index }) => index),
    [...log.keys()],
  );
  assert.equal(new Set(log.map(({ id }) => id)).size, log.length);
  for (const { index, id } of promises) assert.equal(log[index]?.id, id);
});

test("every promise settles where it was promised", async () => {
  const last = promises.at(-1) ?? assert.fail();
  assert.equal((await client.wait(last, "settled")).level, "settled");
  const log = await read(client, { level: "settled" }, () => last.index + 1);
  for (const { index, id } of promises) assert.equal(log[index]?.id, id);
  assert.equal((await client.claim(last)).fate, "settled");
  assert.equal(await client.balance(key.public), 0n);
  const { items } = await client.query({ first: "totals", last: { slashing: 0xffff_ffff } });
  assert.equal(items.filter((item) => "gateway" in item).length, 11);
});
