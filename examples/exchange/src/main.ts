/** Executes the feed, and prints a line of JSON for each block and each rewind, or else reports for an attester. */

import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Client } from "@tidewater/client";

import { admissionServer } from "./admission.js";
import { Judge } from "./judge.js";
import { Lag } from "./lag.js";
import { proofServer } from "./proofs.js";
import { isComplete, Replica } from "./replica.js";
import { Reports } from "./reports.js";
import { readState, writeState } from "./state-file.js";
import { WithdrawalIndex } from "./withdrawal-index.js";

const USAGE =
  "usage: node main.js --genesis FILE --issuer PUBLIC_KEY [--node URL]... [--state FILE] [--admit PORT | --reports --proofs PORT]";

function fail(why: string): never {
  console.error(why);
  process.exit(2);
}

const text = { type: "string" } as const;
const options = {
  genesis: text,
  issuer: text,
  state: text,
  admit: text,
  reports: { type: "boolean" },
  proofs: text,
  node: { ...text, multiple: true },
} as const;
const { genesis, issuer = "", node, state, admit, reports, proofs } = parseArgs({ options }).values;
if (!genesis || !/^[0-9a-f]{64}$/.test(issuer)) fail(USAGE);
const level = reports || proofs ? "settled" : "saved";
if (admit && level === "settled") fail("a copy that reads only what has settled is too late to admit; run another");

const genesisText = readFileSync(genesis, "utf8");
const client = new Client(genesisText, node);
const { verifier } = client;
const { chain } = verifier;

/** What it has read is freed when it returns. */
async function resume() {
  const saved = state && existsSync(state) ? await readState(state) : undefined;
  if (saved && (saved.chain !== chain || saved.issuer !== issuer))
    fail(`${state} is the state of another chain or issuer`);
  const resumed = saved && isComplete(saved, verifier.genesis) ? saved : undefined;
  const replica = new Replica(issuer, (slot) => verifier.epoch(slot).terms?.rules ?? verifier.genesis.version, resumed);
  return { replica, judge: new Judge(replica.exchange, resumed?.executed) };
}

const { replica, judge } = await resume();
const [{ exchange }, lag] = [replica, new Lag()];
const onError = (error: Error) => console.error(error.message);

async function watchEnd(asked: Client, place: number) {
  for (;;) {
    const askedMs = performance.now();
    await asked.status().then((end) => lag.noteEnd(end, askedMs, place), onError);
    await sleep(1000);
  }
}

if (admit) {
  admissionServer(judge, () => lag.isCurrent(performance.now())).listen(Number(admit), "127.0.0.1");
  // `status` takes the first node that answers, which may be one that the feed has left.
  void Promise.all((node?.map((url) => new Client(genesisText, [url])) ?? [client]).map(watchEnd));
}

const reporter = level === "settled" ? new Reports(replica, Boolean(proofs)) : undefined;
const withdrawals = proofs ? new WithdrawalIndex(exchange) : undefined;
if (withdrawals && reporter) proofServer(client, withdrawals, reporter).listen(Number(proofs), "127.0.0.1");

let saveAt = 0;
for await (const event of client.feed({ after: replica.at.cursor, level, onError })) {
  const before = replica.at.entries;
  replica.apply(event);
  if (event.event === "fragment") {
    judge.noteExecuted(event.entries);
    lag.noteExecuted({ slot: event.slot, saved: replica.at.entries }, performance.now());
  } else if (event.event === "slot_closed") {
    const [{ entries, hash }, time_ms, trades] = [replica.at, exchange.total("timeMs"), exchange.total("trades")];
    const [bid, ask] = [exchange.book.best("buy")?.price ?? null, exchange.book.best("sell")?.price ?? null];
    const report = reporter?.after(event.slot) ?? [];
    withdrawals?.catchUp();
    if (!reports) console.log(JSON.stringify({ slot: event.slot, time_ms, entries, hash, trades, bid, ask }));
    else for (const piece of report) if (!process.stdout.write(piece)) await once(process.stdout, "drain");
  } else if (event.event === "rewind") {
    judge.noteUndone(before - event.length);
    console.log(JSON.stringify({ rewind: event.length }));
  } else if (event.event === "final" && state && performance.now() >= saveAt) {
    const began = performance.now();
    const snapshot = replica.snapshot();
    const executed = admit ? judge.executedBefore(replica.at.entries - snapshot.entries) : [];
    await writeState(state, { chain, ...snapshot, executed });
    // However large the state, saving it takes a fiftieth of the time.
    saveAt = began + 50 * (performance.now() - began);
  }
}
