/** Executes the feed, and prints a line of JSON for each block and each rewind. */

import { existsSync, readFileSync } from "node:fs";
import { rename, writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Client } from "@tidewater/client";

import { admissionServer } from "./admission.js";
import { Judge } from "./judge.js";
import { Lag } from "./lag.js";
import { isComplete, Replica, type Snapshot } from "./replica.js";

const USAGE = "usage: node main.js --genesis FILE --issuer PUBLIC_KEY [--node URL]... [--state FILE] [--admit PORT]";

type State = Snapshot & { chain: string; executed?: string[] };

const IDS_AT_ONCE = 10_000;

/** The state as JSON. Admission answers between the pieces. */
function* inPieces({ executed = [], ...rest }: State): Generator<string> {
  yield `${JSON.stringify(rest).slice(0, -1)},"executed":[`;
  for (let at = 0; at < executed.length; at += IDS_AT_ONCE)
    yield (at ? "," : "") + JSON.stringify(executed.slice(at, at + IDS_AT_ONCE)).slice(1, -1);
  yield "]}";
}

function fail(why: string): never {
  console.error(why);
  process.exit(2);
}

const text = { type: "string" } as const;
const options = { genesis: text, issuer: text, state: text, admit: text, node: { ...text, multiple: true } } as const;
const { genesis, issuer = "", node, state, admit } = parseArgs({ options }).values;
if (!genesis || !/^[0-9a-f]{64}$/.test(issuer)) fail(USAGE);

const genesisText = readFileSync(genesis, "utf8");
const client = new Client(genesisText, node);
const { verifier } = client;
const { chain } = verifier;
const saved = state && existsSync(state) ? (JSON.parse(readFileSync(state, "utf8")) as State) : undefined;
if (saved && (saved.chain !== chain || saved.issuer !== issuer))
  fail(`${state} is the state of another chain or issuer`);
const resumed = saved && isComplete(saved, verifier.genesis) ? saved : undefined;
const replica = new Replica(issuer, (slot) => verifier.epoch(slot).terms?.rules ?? verifier.genesis.version, resumed);
const [{ exchange }, lag] = [replica, new Lag()];
const judge = new Judge(exchange, resumed?.executed);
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

let saveAt = 0;
for await (const event of client.feed({ after: resumed?.cursor, onError })) {
  const before = replica.at.entries;
  replica.apply(event);
  if (event.event === "fragment") {
    judge.noteExecuted(event.entries);
    lag.noteExecuted({ slot: event.slot, saved: replica.at.entries }, performance.now());
  } else if (event.event === "slot_closed") {
    const [{ entries, hash }, time_ms, trades] = [replica.at, exchange.total("timeMs"), exchange.total("trades")];
    const [bid, ask] = [exchange.book.best("buy")?.price ?? null, exchange.book.best("sell")?.price ?? null];
    console.log(JSON.stringify({ slot: event.slot, time_ms, entries, hash, trades, bid, ask }));
  } else if (event.event === "rewind") {
    judge.noteUndone(before - event.length);
    console.log(JSON.stringify({ rewind: event.length }));
  } else if (event.event === "final" && state && performance.now() >= saveAt) {
    const began = performance.now();
    const snapshot = replica.snapshot();
    const executed = admit ? judge.executedBefore(replica.at.entries - snapshot.entries) : [];
    await writeFile(`${state}.new`, inPieces({ chain, ...snapshot, executed }), { flush: true });
    await rename(`${state}.new`, state);
    // However large the state, saving it takes a fiftieth of the time.
    saveAt = began + 50 * (performance.now() - began);
  }
}
