import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";

import { Client, Key } from "@tidewater/client";
import { Devnet, type DevnetNode, launchChromium, until, vectorText } from "@tidewater/testing";
import type { Page } from "playwright-core";

const [devnet, browser] = await Promise.all([Devnet.start(11), launchChromium()]);
after(() => Promise.all([devnet.stop(), browser.close()]));
const [gateway, follower, key] = [devnet.node("gateway"), devnet.node("follower"), Key.generate()];
const client = new Client(devnet.genesis, [gateway.api]);

/** The test fails if the page throws, breaks its policy, opens a dialog or asks anything of another address. */
async function open(context: TestContext, node: DevnetNode, hash = ""): Promise<Page> {
  const [page, trouble] = [await browser.newPage(), [] as string[]];
  page.on("pageerror", (error) => trouble.push(error.message));
  page.on("dialog", (dialog) => trouble.push(dialog.message()));
  page.on("console", (line) => /Policy|Trusted|404/.test(line.text()) && trouble.push(line.text()));
  page.on("request", (request) => request.url().startsWith(`${node.api}/`) || trouble.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(trouble, []);
  });
  await page.goto(`${node.api}/${hash}`);
  return page;
}

function shows(page: Page, selector: string, text: string | RegExp): Promise<void> {
  return page.locator(selector, { hasText: text }).first().waitFor({ timeout: 45_000 });
}

async function search(page: Page, query: string) {
  await page.fill("#query", query);
  await page.keyboard.press("Enter");
}

test("the schedule moves along, with the leader and witnesses that the genesis gives", async (context) => {
  const page = await open(context, follower);
  await shows(page, "#health", /^ready$/);
  const running = () => page.locator(".slot.running :is(small, b, li)").allTextContents();
  const first = await until("a running slot", async () => (await running())[0]);
  const [title = "", ...names] = await until("the next slot", async () => {
    const texts = await running();
    return texts.length > 0 && texts[0] !== first ? texts : undefined;
  });
  const slot = Number(title.replace("slot ", ""));
  assert.ok(slot > Number(first.replace("slot ", "")) && slot <= (await client.status()).slot + 1, title);
  const { leader, witnesses } = client.verifier.duty(slot);
  assert.deepEqual(
    names,
    [leader, ...witnesses].map(({ name }) => name),
  );
  assert(
    await page.locator(".slot.running").evaluate((card) => card.scrollHeight <= card.clientHeight),
    "all names fit",
  );
  await shows(page, "#events li", /slot \d+ to gateway-\d/);
  const events = (await page.locator("#events li").allTextContents()).join("\n");
  for (const [, opened, name] of events.matchAll(/slot (\d+) to (gateway-\d+)/g)) {
    assert.equal(name, client.verifier.duty(Number(opened)).leader.name);
  }
});

test("a gateway whose metrics are refused is not called idle", async (context) => {
  const page = await open(context, gateway);
  await page.route("**/metrics", (route) => route.fulfill({ status: 403, body: "not a monitor" }));
  await shows(page, "#latency", "Only the node's monitors");
});

test("hostile payloads and searches stay text", async (context) => {
  const markup = ["<img src=x onerror=alert(1)>", "</code><script>alert(2)</script>", '"><svg onload=alert(3)>&amp;'];
  const cases: [Uint8Array | string, string][] = [
    ...markup.map((text): [string, string] => [text, text]),
    ["pay \u202e001\u0000\n", "pay \\u{202e}001\\u{0}\\u{a}"],
    [Uint8Array.of(0xff, 0x3c, 0xc0), "0xff3cc0"],
    ["W".repeat(131_072), "W… (131,072 bytes)"],
  ];
  const promises = [];
  for (const [payload] of cases) promises.push(await client.send(key, payload));
  const page = await open(context, follower, `#${markup[0] ?? ""}`);
  await shows(page, "#verdict", "Enter a transaction's id");
  for (const [place, [, text]] of cases.entries()) {
    await shows(page, "#latest .payload", text);
    await search(page, promises[place]?.id ?? "");
    await shows(page, "#facts .payload", text);
  }
  const [first] = promises;
  await search(page, JSON.stringify({ ...first, evidence: { ...first?.evidence, id: markup[0] } }));
  await shows(page, "#verdict", "The node refuses");
  assert.equal(await page.locator("main :is(img, script, [onload]), .payload *").count(), 0);
  await page.setViewportSize({ width: 390, height: 800 });
  await search(page, promises.at(-1)?.id ?? "");
  await shows(page, "#facts .payload", "WWW");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("an edited preconfirmation shows nothing that the log lacks", async (context) => {
  const [promised, other] = [await client.send(key, "pay Shop 1"), Key.generate()];
  const forged = await client.sign(other, "pay Shop 9");
  const page = await open(context, gateway);
  await search(page, JSON.stringify({ ...promised, transaction: Buffer.from(forged.bytes).toString("hex") }));
  await shows(page, "#facts .payload", "pay Shop");
  assert.deepEqual((await page.locator("#facts dd").allTextContents()).slice(-2), [key.public, "pay Shop 1"]);

  await search(page, JSON.stringify({ ...promised, evidence: { ...promised.evidence, index: promised.index + 7 } }));
  await shows(page, "#verdict", "The node refuses");
  assert.equal(await page.locator("#facts dd, #steps li").count(), 0);
});

test("a picked entry is followed to settlement, while the plots show traffic and a takeover", async (context) => {
  const page = await open(context, gateway);
  const promised = await client.send(key, "follow me");
  await page.getByText("follow me").click();
  await shows(page, "#facts", promised.id);
  await shows(page, "#facts", key.public);

  const stop = new AbortController();
  const traffic = (async () => {
    while (!stop.signal.aborted) await client.send(key, "more");
  })();
  try {
    await shows(page, "#throughput .legend", /saved [1-9]/);
    await shows(page, "#latency .legend", /median [\d.]+ m?s/);
    const dead = await devnet.killLeader((node) => node !== gateway);
    await shows(page, ".slot", new RegExp(`^slot \\d+${dead.name}.*cut short$`));
    await shows(page, "#events li", "takeover");
    await page.locator("#throughput .mark").first().waitFor({ state: "attached" });
  } finally {
    stop.abort();
    await traffic;
  }
  await shows(page, "#verdict", /^Settled/);
  for (const step of ["saved", "final", "settled"])
    await shows(page, "#steps li", new RegExp(`^${step}\\+[\\d.]+ m?s$`));
  await shows(page, ".tile.settled b", /^[1-9]/);
  await shows(page, "#stakes", "11 active");
});

test("a chain that waits for paused witnesses names them, and goes on when they wake", async (context) => {
  const small = await Devnet.start(12);
  const paused: DevnetNode[] = [];
  const wake = () => paused.splice(0).forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  context.after(() => (wake(), small.stop()));
  const watcher = new Client(small.genesis, [small.node("follower").api]);
  const reached = (slot: number) =>
    until("a new slot", async () => {
      const status = await watcher.status();
      return status.ready && status.slot >= slot ? status : undefined;
    });
  const pauseWitnesses = async () => {
    wake();
    const { slot, witnesses } = await reached((await reached(0)).slot + 1);
    paused.push(...small.nodes.filter(({ name }) => witnesses.slice(0, 5).includes(name)));
    for (const { pid } of paused) process.kill(pid, "SIGSTOP");
    const others = small.nodes.filter((node) => node.role === "gateway" && !paused.includes(node));
    const statuses = await Promise.all(others.map(({ api }) => new Client(small.genesis, [api]).status()));
    // A leader may hand its turn on at once, so the signals can come too late.
    return statuses.every((status) => status.slot <= slot) ? witnesses : undefined;
  };
  const witnesses = await until("a pause within the witnesses' slot", pauseWitnesses);

  const page = await open(context, small.nodes.find(({ name }) => name === witnesses[5]) ?? assert.fail());
  const names = paused.map(({ name }) => name);
  await shows(page, "#waiting", `Missing: ${names.join(", ")}.`);
  await shows(page, ".slot.stopped", /waiting$/);
  assert.deepEqual((await page.locator(".slot.stopped .down").allTextContents()).sort(), [...names].sort());
  assert.deepEqual(await page.locator(".peer.bad b").allTextContents(), names);
  await shows(page, ".peer", /up.*heard within \d s[\d.]+ ms, [\d.]+% lost$/);
  await shows(page, "#own", "Standingactive");
  await shows(page, "#stakes", "12 active; 5 down");
  wake();
  await page.locator("#waiting").waitFor({ state: "hidden" });
  await shows(page, "#health", /^ready$/);
});

test("a pending transaction shows since when it has waited", async (context) => {
  const page = await open(context, follower);
  const result = { outcome: "pending", stages: [{ stage: "received", unix_us: Date.now() * 1000 }] };
  // A sound chain saves a transaction sooner than the page can show it as pending.
  await page.route(`${follower.api}/`, (route) => {
    const { method } = route.request().postDataJSON() as { method: string };
    return method === "tw_outcome" ? route.fulfill({ json: { result } }) : route.continue();
  });
  await search(page, `0x${"AB".repeat(32)}`);
  await shows(page, "#verdict", /^Pending/);
  await shows(page, "#steps li.saved", /^received\d+:\d\d:\d\d/);
});

test("a broken promise is followed to its compensation", async (context) => {
  const ledger = JSON.parse(vectorText("ledger")) as {
    fates: { promise: { id: string }; result: { fate: string; amount: number; block: object; claim: object } }[];
    valid: { result: object }[];
    transaction: string;
  };
  const step = (fate: string) => ledger.fates.find(({ result }) => result.fate === fate) ?? assert.fail();
  const [{ promise }, { result: paid }, page] = [step("lost"), step("paid"), await open(context, follower)];
  let [fate, claimed] = ["lost", undefined as unknown];
  // The product cannot lie, so the ledger's side of this story comes from the shared vectors.
  await page.route(`${follower.api}/`, (route) => {
    const { method, params } = route.request().postDataJSON() as { method: string; params: object };
    if (method === "tw_claim") claimed = params;
    const state = "query" in params ? { block: paid.block, answer: paid.claim } : ledger.valid[0]?.result;
    const result = { tw_fate: step(fate).result, tw_claim: true, tw_ledger: state }[method];
    return result ? route.fulfill({ json: { result } }) : route.continue();
  });
  await search(page, JSON.stringify({ evidence: promise, transaction: ledger.transaction }, null, 2));
  await shows(page, "#verdict", "No stake is open");
  assert(await page.locator("#claim").isVisible(), "a claim may find who is to blame");
  fate = "claimable";
  await shows(page, "#verdict", "A stake is open");
  await page.getByRole("button", { name: "Claim compensation" }).click();
  assert.deepEqual(await until("the claim", () => claimed), { promise, transaction: ledger.transaction });
  fate = "claimed";
  await shows(page, "#verdict", "The claim is recorded");
  fate = "paid";
  const compensated = `compensated with ${paid.amount.toLocaleString("en-US")}`;
  await shows(page, "#verdict", compensated);
  await shows(page, "#slashings li", /gateway-\d+ lost 1B .* for conflicting headers; 10M paid on 1 claim/);
  await search(page, promise.id);
  await shows(page, "#verdict", compensated);
});

test("a ledger replica serves the page too, and a dead node is shown as such", async (context) => {
  const replica = devnet.node("ledger");
  const page = await open(context, replica);
  await shows(page, ".tile", /Leading replicaledger-\d/);
  await shows(page, "#programs", /\d+\.\d+\.\d+, rules up to \d+ nodes: ledger-0, ledger-1, ledger-2, gateway-/);
  process.kill(replica.pid, "SIGKILL");
  await shows(page, "#health", "no answer");
});
