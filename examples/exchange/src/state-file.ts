/**
 * The file of `--state`. It is one JSON object, which can be longer than a string. So each part of a list is a line of its own,
 * and is written and read by itself.
 */

import { open, rename, writeFile } from "node:fs/promises";

import type { Snapshot } from "./replica.js";

export type State = Snapshot & { chain: string; executed?: string[] };

const ITEMS_AT_ONCE = 10_000;
/** The line that ends one table and begins the next, and the one after the last table. */
const [NEXT_TABLE, IDS] = ["],[", ']],"executed":['];

function* linesOf(items: unknown[]): Generator<string> {
  for (let at = 0; at < items.length; at += ITEMS_AT_ONCE)
    yield `${at ? "," : ""}${JSON.stringify(items.slice(at, at + ITEMS_AT_ONCE)).slice(1, -1)}\n`;
}

function* lines({ tables, executed = [], ...rest }: State): Generator<string> {
  yield `${JSON.stringify(rest).slice(0, -1)},"tables":[[\n`;
  for (const [place, rows] of tables.entries()) {
    yield* linesOf(rows);
    yield `${place + 1 < tables.length ? NEXT_TABLE : IDS}\n`;
  }
  yield* linesOf(executed);
  yield "]}";
}

/** Admission answers between the lines. */
export async function writeState(path: string, state: State) {
  await writeFile(`${path}.new`, lines(state), { flush: true });
  await rename(`${path}.new`, path);
}

export async function readState(path: string): Promise<State> {
  const lists: unknown[][] = [[]];
  let head: string | undefined;
  for await (const line of (await open(path)).readLines()) {
    if (head === undefined) head = line;
    else if (line === NEXT_TABLE || line === IDS) lists.push([]);
    else if (line !== "]}") lists.at(-1)?.push(...(JSON.parse(`[${line.replace(/^,/, "")}]`) as unknown[]));
    else return { ...JSON.parse(`${head}]]}`), executed: lists.pop(), tables: lists } as State;
  }
  // A state of release 0.6.0 is a single line. Any other that ends here is cut short, and fails.
  return JSON.parse(head ?? "") as State;
}
