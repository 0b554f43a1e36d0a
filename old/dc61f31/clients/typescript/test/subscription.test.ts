import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { Client, type SubscribeOptions, Verifier } from "@tidewater/client";
import { seeded, until } from "@tidewater/testing";

import { Nodes } from "#internal/nodes";
import { Rivals } from "#internal/rivals";
import { Reader } from "#internal/subscription";

import { answer, Branch, genesis, listen, type Methods, type Params, reads, refuse, serve } from "./mock.js";

/** Keeps a copy of the log as an application would, and checks each update against the contract. */
function follow(context: TestContext, urls: string[], options: SubscribeOptions = {}) {
  const [stop, from] = [new AbortController(), options.from ?? 0];
  const copy = { log: "", rewinds: [] as number[], final: 0, errors: [] as string[] };
  const onError = (error: Error) => copy.errors.push(error.message);
  const done = (async () => {
    for await (const update of new Client(genesis, urls).subscribe({ ...options, signal: stop.signal, onError })) {
      if (update.kind === "rewind") {
        assert(update.index >= copy.final && update.index < from + copy.log.length);
        copy.rewinds.push(update.index);
        copy.log = copy.log.slice(0, update.index - from);
        continue;
      }
      if (update.entries.length > 0) assert.equal(update.entries[0]?.index, from + copy.log.length);
      else assert(update.final > copy.final && update.final <= from + copy.log.length);
      copy.log += update.entries.map(({ payload }) => new TextDecoder().decode(payload)).join("");
      copy.final = update.final;
    }
  })();
  context.after(() => (stop.abort(), done));
  return Object.assign(copy, { reaches: (log: string) => until(`the log ${log}`, () => copy.log === log, 15_000) });
}

function finalized(letters: string): Branch {
  const branch = new Branch(letters);
  branch.final = branch.saved;
  return branch;
}

test("it passes over nodes that forge, withhold or lag", async (context) => {
  const branch = new Branch("ab.cd");
  const forged = (index: number) => ({
    ...new Branch("wxyz").page(index, "saved"),
    backing: branch.page(index, "saved")?.backing,
  });
  const forger = await serve(context, { ...reads(() => branch), tw_read: ({ index }) => forged(index) });
  const others = [new Branch(), new Branch("ab"), branch].map((held) =>
    serve(
      context,
      reads(() => held),
    ),
  );
  const copy = follow(context, [forger, ...(await Promise.all(others))]);
  await copy.reaches("abcd");
  assert.deepEqual(copy.rewinds, []);
  assert.match(copy.errors[0] ?? "", /does not cover/);
});

test("a fork is taken back to its first entry, before anything of the winner is delivered", async (context) => {
  let branch = new Branch("ab.cd.e");
  const copy = follow(context, [
    await serve(
      context,
      reads(() => branch),
    ),
  ]);
  await copy.reaches("abcde");
  branch = new Branch("ab.cXYZ");
  await until("the other branch to be noticed", () => copy.errors.length > 1);
  assert.equal(copy.log, "abcde");
  branch.final = 6;
  await copy.reaches("abcXYZ");
  assert.deepEqual(copy.rewinds, [3]);
});

test("a winner that is shorter is noticed on a quiet chain, and no rewind goes below the start", async (context) => {
  let branch = new Branch("abcde");
  const copy = follow(
    context,
    [
      await serve(
        context,
        reads(() => branch),
      ),
    ],
    { from: 2 },
  );
  await copy.reaches("cde");
  branch = finalized("aXY");
  await copy.reaches("Y");
  assert.deepEqual(copy.rewinds, [2]);
});

test("a node on the losing branch cannot take back or extend the winner", async (context) => {
  const [winner, loser] = [new Branch("aX"), new Branch("abcd")];
  const urls = await Promise.all(
    [winner, loser].map((held) =>
      serve(
        context,
        reads(() => held),
      ),
    ),
  );
  const copy = follow(context, urls);
  await until("the loser to be asked", () => copy.errors.length > 1);
  winner.grow("Y");
  await copy.reaches("aXY");
  assert.deepEqual(copy.rewinds, []);
});

test("a node that splices two branches gets nothing of the second delivered", async (context) => {
  const [loser, winner] = [new Branch("ab"), new Branch("aX.YZ")];
  const spliced = ({ index }: { index: number }) => (index < 2 ? loser : winner);
  const splicer = await serve(context, {
    ...reads(() => loser),
    tw_read: (at) => spliced(at).page(at.index, at.level, at.linked),
    tw_promise: (at) => spliced(at).promise(at.index, at.level),
  });
  const copy = follow(context, [
    splicer,
    await serve(
      context,
      reads(() => winner),
    ),
  ]);
  await until("both nodes to be turned down", () => copy.errors.length > 1);
  assert.equal(copy.log, "ab");
  winner.final = 4;
  await copy.reaches("aXYZ");
  assert.deepEqual(copy.rewinds, [1]);
});

test("a node that keeps delivering and hides finality loses its turn", async (context) => {
  const branch = new Branch("ab");
  branch.final = 2;
  const endless = ({ index }: { index: number }) => (branch.grow("c"), branch.page(index, "saved"));
  const hider = await serve(context, {
    ...reads(() => branch),
    tw_read: endless,
    tw_lengths: () => ({ saved: 2, final: 0, settled: 0 }),
  });
  const copy = follow(context, [
    hider,
    await serve(
      context,
      reads(() => branch),
    ),
  ]);
  await until("the final length", () => copy.final === 2, 15_000);
});

test("on a quiet chain it reports that the last entries have become final", async (context) => {
  const branch = new Branch("ab.c");
  const copy = follow(context, [
    await serve(
      context,
      reads(() => branch),
    ),
  ]);
  await copy.reaches("abc");
  assert.equal(copy.final, 0);
  for (const length of [2, 3]) {
    branch.final = length;
    await until(`${length} final entries`, () => copy.final === length, 15_000);
  }
});

test("the final level waits for finality", async (context) => {
  const branch = new Branch("a.bc");
  branch.final = 2;
  const lax = await serve(context, { tw_read: ({ index }) => branch.page(index, "saved") });
  const copy = follow(
    context,
    [
      lax,
      await serve(
        context,
        reads(() => branch),
      ),
    ],
    { level: "final" },
  );
  await until("a second refusal of a saved page", () => copy.errors.length > 1);
  assert.deepEqual([copy.log, copy.final], ["ab", 2]);
});

test("random forks end with the winner's log and one exact rewind", { concurrency: true }, async (context) => {
  const run = async (seed: number) => {
    const random = seeded(seed);
    const word = (letters: string) =>
      Array.from({ length: 1 + random(4) }, () => letters[random(letters.length)]).join("");
    const [shared, lost, won] = [`a${word("bc.")}`, `d${word("ef.")}`, `X${word("YZ.")}`];
    const plain = (letters: string) => letters.replaceAll(".", "");
    let branch = new Branch(shared + lost);
    const copy = follow(context, [
      await serve(
        context,
        reads(() => branch),
      ),
    ]);
    await copy.reaches(plain(shared + lost));
    branch = finalized(shared + won);
    await copy.reaches(plain(shared + won));
    assert.deepEqual(copy.rewinds, [plain(shared).length], `seed ${seed}`);
  };
  await Promise.all([1, 2, 3, 4, 5, 6].map((seed) => run(seed * 7919)));
});

test("an old page that overlaps final entries is neither delivered nor rewound to", async (context) => {
  const [loser, winner] = [new Branch("a(bc)"), finalized("a|X")];
  let stale = 0;
  const url = await serve(context, {
    ...reads(() => winner),
    tw_read: ({ index, level }) => (index === 2 && ++stale <= 3 ? loser : winner).page(index, level),
  });
  const copy = follow(context, [url]);
  await until("the old page to be shown", () => stale > 3 || copy.log.length > 2);
  assert.equal(copy.log, "aX");
  winner.grow("Y");
  await copy.reaches("aXY");
  assert.deepEqual(copy.rewinds, []);
});

test("entries that lost are taken back though nothing takes their place", async (context) => {
  let branch = new Branch("abc");
  const copy = follow(context, [
    await serve(
      context,
      reads(() => branch),
    ),
  ]);
  await copy.reaches("abc");
  branch = finalized("a|.");
  await copy.reaches("a");
});

/** The final log and the branches that lost on the way, in the letters of `Branch`. No two entries are alike. */
function history(random: (below: number) => number): { winner: string; losers: string[] } {
  const letters = Array.from("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789");
  const letter = () => letters.shift() ?? assert.fail();
  const fragment = () => ".".repeat(random(2)) + (random(3) === 0 ? `(${letter()}${letter()})` : letter());
  const run = (count: number) => Array.from({ length: count }, fragment).join("");
  const made = { winner: run(1 + random(2)), losers: [] as string[] };
  for (let fork = 0; fork < 3; fork++) {
    made.losers.push(made.winner + run(1 + random(3)));
    made.winner += `|.${run(random(3))}`;
  }
  return made;
}

async function readThroughLies(context: TestContext, seed: number) {
  const [random, plain] = [seeded(seed), (letters: string) => letters.replace(/[().|]/g, "")];
  const { winner, losers } = history(random);
  const [whole, log] = [finalized(winner), plain(winner)];
  const stale = winner.split("|").map((_, slots, parts) => parts.slice(0, slots + 1).join("|"));
  const views = [...losers, ...stale].map((letters) => new Branch(letters));
  let lies = 25;
  const node = (mends: boolean): Methods => {
    const answer = (method: string) => (params: Params) => {
      const isHonest = mends && lies <= 0;
      lies--;
      if (!isHonest && random(12) === 0) refuse("unavailable", 0);
      const view = isHonest || random(8) === 0 ? whole : (views[random(views.length)] ?? whole);
      return reads(() => view)[method]?.(params);
    };
    return Object.fromEntries(Object.keys(reads(() => whole)).map((method) => [method, answer(method)]));
  };
  const from = random(3) === 0 ? random(log.length) : 0;
  const urls = await Promise.all([serve(context, node(false)), serve(context, node(true))]);
  let [copy, final] = [log.slice(0, from), from];
  const [stop, about] = [new AbortController(), `seed ${seed}, from ${from} of ${winner} after ${losers.join()}`];
  const reading = (async () => {
    for await (const update of new Client(genesis, urls).subscribe({ from, signal: stop.signal })) {
      if (update.kind === "rewind") {
        const parting = Array.from(copy).findIndex((letter, index) => letter !== log[index]);
        assert(update.index >= final && update.index === parting, `a rewind of ${copy} to ${update.index}: ${about}`);
        copy = copy.slice(0, update.index);
        continue;
      }
      assert.equal(update.entries[0]?.index ?? copy.length, copy.length, about);
      copy += update.entries.map(({ payload }) => new TextDecoder().decode(payload)).join("");
      assert(update.final >= final, about);
      final = update.final;
      assert.equal(copy.slice(0, final), log.slice(0, final), about);
    }
  })();
  const ended = () => stop.signal.aborted || (lies <= 0 && copy === log && final === log.length);
  await Promise.race([reading, until(`the final log: ${about}`, ended, 90_000)]).finally(() => stop.abort());
  await reading;
}

test("whatever mix of true, stale and lost pages the nodes serve, a reader ends with the final log", async (context) => {
  const seeds = Array.from({ length: Number(process.env.SEEDS ?? 16) }, (_, seed) => (seed + 1) * 7919);
  await Promise.all(seeds.map((seed) => readThroughLies(context, seed)));
});

/** A node that sends each answer in `parts`, and calls `between` after each one but the last. */
function dribbling(context: TestContext, methods: Methods, parts: number, between: () => Promise<unknown>) {
  const server = createServer((request, response) => {
    void answer(methods, request).then(async ([, text]) => {
      const size = Math.ceil(text.length / parts);
      for (let sent = 0; sent < text.length; sent += size) {
        if (sent > 0) await between();
        response.write(text.slice(sent, sent + size));
      }
      response.end();
    });
  });
  return listen(context, server);
}

test("silence in the middle of an answer ends it, and slowness does not", { concurrency: true }, async (context) => {
  setFlagsFromString("--expose-gc");
  const [collect, branch] = [runInNewContext("gc") as () => void, finalized("a")];
  const honest = reads(() => branch);
  await Promise.all([
    context.test("a node that stalls is left, also after a garbage collection", async (context) => {
      const stall = () => sleep(500).then(() => (collect(), new Promise(() => undefined)));
      await follow(context, [await dribbling(context, honest, 2, stall), await serve(context, honest)]).reaches("a");
    }),
    context.test("a page that takes eight seconds arrives at the first try", async (context) => {
      const copy = follow(context, [await dribbling(context, honest, 33, () => sleep(250))], { level: "final" });
      await until("the page", () => copy.log === "a" || copy.errors.length > 0, 60_000);
      assert.deepEqual([copy.log, copy.errors], ["a", []]);
    }),
  ]);
});

/** The time that each try gives a node which never finishes a page, until the tries are `enough`. */
async function allowances(
  context: TestContext,
  slow: Methods,
  others: Methods[],
  enough = (given: number[]) => given.length === 3,
): Promise<number[]> {
  const endless = { ...slow, tw_read: () => new Promise(() => undefined) };
  const urls = await Promise.all([endless, ...others].map((methods) => serve(context, methods)));
  const [stop, given] = [new AbortController(), [] as number[]];
  const onError = ({ failures }: { failures: ReadonlyMap<string, Error> }) => {
    const ms = /in (\d+) ms/.exec(failures.get(urls[0] ?? "")?.message ?? "")?.[1];
    if (ms && given.push(Number(ms)) && enough(given)) stop.abort();
  };
  const reader = new Reader(new Nodes(urls, new Verifier(genesis)), 0, "final", { least: 500, most: 4000 });
  await reader.updates({ signal: stop.signal, onError }).next();
  return given;
}

test("a node gets more time only for an entry that it proves, or if all nodes are slow", async (context) => {
  const [quiet, full] = [reads(() => new Branch()), finalized("a")];
  const trickling = { tw_promise: () => new Promise(() => undefined) };
  const tries = await Promise.all([
    allowances(context, trickling, [quiet, quiet]),
    allowances(context, quiet, [quiet, quiet]),
    allowances(context, trickling, []),
    allowances(
      context,
      reads(() => full),
      [quiet, quiet],
      (given) => given.includes(1000) || given.length === 40,
    ),
  ]);
  assert.deepEqual(tries.slice(0, 3), [
    [500, 500, 500],
    [500, 500, 500],
    [500, 1000, 2000],
  ]);
  assert.equal(tries[3].at(-1), 1000);
});

test("a slow line is learnt once for all nodes, with short tries between the long ones", async (context) => {
  const full = finalized("a");
  const endless = { ...reads(() => full), tw_read: () => new Promise(() => undefined) };
  const urls = await Promise.all(Array.from({ length: 16 }, () => serve(context, endless)));
  const [stop, given] = [new AbortController(), [] as number[]];
  const onError = ({ message }: Error) => void given.push(Number(/in (\d+) ms/.exec(message)?.[1]));
  const reader = new Reader(new Nodes(urls, new Verifier(genesis)), 0, "final", { least: 200, most: 1400 });
  const reading = reader.updates({ signal: stop.signal, onError }).next();
  await until("ten tries", () => given.length >= 10, 60_000).finally(() => stop.abort());
  await reading;
  assert.deepEqual(given.slice(0, 10), [200, 1200, 200, 200, 200, 200, 200, 200, 1400, 200]);
});

test("a rival that sends no faster than the node in use is dropped before its page is whole", async (context) => {
  const [full, stop, seen] = [finalized("a"), new AbortController(), { isDropped: false }];
  context.mock.method(globalThis, "fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    if (!url.includes("/log?")) return Promise.resolve(Response.json({ result: full.promise(0, "saved") }));
    const pull = async (page: ReadableStreamDefaultController) => {
      await sleep(50);
      rivals.heard(8192);
      if (!signal.aborted) page.enqueue(new Uint8Array(8192).fill(32));
    };
    return Promise.resolve(new Response(new ReadableStream({ pull, cancel: () => void (seen.isDropped = true) })));
  });
  const verifier = new Verifier(genesis);
  const rivals = new Rivals(new Nodes(["http://a.invalid", "http://b.invalid"], verifier));
  const race = assert.rejects(rivals.race(verifier, () => ({ index: 0, level: "saved" }), stop.signal));
  await until("the rival is dropped", () => seen.isDropped, 30_000).finally(() => stop.abort());
  await race;
});

test("a rival rests only for the time that it has fetched", async (context) => {
  const [full, seen] = [finalized("a"), { now: 0, reads: 0, proofs: 0 }];
  const failsOnce: Methods = {
    tw_promise: () => (seen.proofs++, seen.reads === 1 && seen.now === 0 ? null : full.promise(0, "saved")),
    tw_read: () => (seen.reads++ === 0 ? refuse("unavailable", 0) : full.page(0, "saved")),
  };
  const [verifier, stops] = [new Verifier(genesis), [new AbortController(), new AbortController()] as const];
  const rivals = new Rivals(new Nodes(["http://a.invalid", await serve(context, failsOnce)], verifier));
  const race = (signal: AbortSignal) => rivals.race(verifier, () => ({ index: 0, level: "saved" }), signal);
  context.mock.method(performance, "now", () => seen.now);
  const lost = assert.rejects(race(stops[0].signal));
  await until("its next turn", () => seen.proofs > 1, 30_000).finally(() => stops[0].abort());
  await lost;
  seen.now = 10_000;
  rivals.delivered(1_000_000);
  const won = race(stops[1].signal);
  won.catch(() => undefined);
  await until("its second fetch", () => seen.reads > 1, 30_000).finally(() => stops[1].abort());
});

test("once seven rivals have fetched in vain, the others wait too", async (context) => {
  const [full, seen] = [finalized("a"), { stop: new AbortController(), reads: 0 }];
  const slow = { ...reads(() => full), tw_read: () => (seen.reads++, seen.stop.abort(), new Promise(() => undefined)) };
  const verifier = new Verifier(genesis);
  const rivals = new Rivals(
    new Nodes(await Promise.all(Array.from({ length: 16 }, () => serve(context, slow))), verifier),
  );
  const race = (signal: AbortSignal) => rivals.race(verifier, () => ({ index: 0, level: "saved" }), signal);
  let now = 0;
  context.mock.method(performance, "now", () => now);
  for (let lost = 0; lost < 7; lost++) {
    await assert.rejects(race((seen.stop = new AbortController()).signal));
    now += 10_000;
    rivals.delivered(10_000);
  }
  await assert.rejects(race(AbortSignal.timeout(2500)));
  assert.equal(seen.reads, 7);
});

test("a node that trickles is overtaken, however much time it has left", async (context) => {
  const [branch, forEver] = [new Branch("a"), { least: 1e9, most: 1e9 }];
  const honest = reads(() => branch);
  const trickling = createServer((_, response) => {
    const timer = setInterval(() => response.write(" "), 100);
    response.on("close", () => clearInterval(timer));
  });
  const urls = [await listen(context, trickling), await serve(context, honest)];
  const nodes = new Nodes(urls, new Verifier(genesis));
  const updates = new Reader(nodes, 0, "saved", forEver).updates({ signal: AbortSignal.timeout(60_000) });
  const next = async () => {
    nodes.promote(urls[0] ?? "");
    const { value } = await updates.next();
    return value?.kind === "entries" && [value.entries.length, value.final];
  };
  assert.deepEqual(await next(), [1, 0]);
  branch.final = 1;
  assert.deepEqual(await next(), [0, 1]);
});

test("one rival at a time fetches a page, and none once that has been in vain", async (context) => {
  const branch = new Branch("a");
  const [stop, seen] = [new AbortController(), { reads: 0, proofs: 0 }];
  const slow: Methods = {
    tw_promise: ({ index }) => (++seen.proofs === 3 && stop.abort(), branch.promise(index, "saved")),
    tw_read: () => (seen.reads++, new Promise(() => undefined)),
  };
  const verifier = new Verifier(genesis);
  const rivals = new Rivals(new Nodes(await Promise.all([0, 1, 2, 3].map(() => serve(context, slow))), verifier));
  const race = (signal: AbortSignal) => rivals.race(verifier, () => ({ index: 0, level: "saved" }), signal);
  await assert.rejects(race(stop.signal));
  assert(seen.reads <= 1, `${seen.reads} pages at once`);
  rivals.failed(15_000);
  const before = seen.proofs;
  await assert.rejects(race(AbortSignal.timeout(2500)));
  assert.equal(seen.proofs, before);
});

test("a rival that was no faster keeps no other from its turn, and gets one again itself", async (context) => {
  const [honest, stop] = [reads(() => finalized("a")), new AbortController()];
  const slowOnce: Methods = {
    ...honest,
    tw_read: (at) => (stop.signal.aborted ? honest.tw_read?.(at) : (stop.abort(), new Promise(() => undefined))),
  };
  let isUp = true;
  const fast: Methods = { ...honest, tw_promise: (at) => (isUp ? honest.tw_promise?.(at) : null) };
  const urls = await Promise.all([honest, slowOnce, fast].map((methods) => serve(context, methods)));
  const verifier = new Verifier(genesis);
  const rivals = new Rivals(new Nodes(urls, verifier));
  const race = async (signal: AbortSignal) => {
    const ended = new AbortController();
    const wanted = () => ({ index: 0, level: "saved" }) as const;
    return rivals.race(verifier, wanted, AbortSignal.any([signal, ended.signal])).finally(() => ended.abort());
  };
  const patience = new AbortController();
  const timer = setTimeout(() => patience.abort(), 30_000);
  context.after(() => clearTimeout(timer));
  await assert.rejects(race(stop.signal));
  rivals.delivered(100_000);
  assert.equal((await race(patience.signal)).url, urls[2]);
  isUp = false;
  const now = performance.now.bind(performance);
  context.mock.method(performance, "now", () => now() + 3_600_000);
  assert.equal((await race(patience.signal)).url, urls[1]);
});
