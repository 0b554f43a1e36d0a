// The TypeScript library behind the lines of `tidewater send --pipe`. Arguments: MODULE GENESIS LEVEL URL...
import { Buffer } from "node:buffer";
import { readFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";

const [library, genesis, wait, ...nodes] = process.argv.slice(2);
const { BrokenPromiseError, Client, ExpiredError, NoAnswerError, UnconfirmedError } = await import(library);
const client = new Client(readFileSync(genesis, "utf8"), nodes);

function failure(error) {
  if (error instanceof UnconfirmedError) return { status: "unknown", promise: error.preconfirmation };
  if (error instanceof BrokenPromiseError) return { status: "unknown", broken: error.preconfirmation };
  if (error instanceof ExpiredError) return { status: "never_ordered" };
  return { status: error instanceof NoAnswerError ? "not_sent" : "undocumented" };
}

for await (const line of createInterface({ input: process.stdin })) {
  const { tag, transaction } = JSON.parse(line);
  client
    .submit(Buffer.from(transaction, "hex"), { wait })
    .then((promise) => ({ status: "promised", promise }))
    .catch((error) => ({ ...failure(error), error: String(error) }))
    .then((answer) => process.stdout.write(`${JSON.stringify({ tag, ...answer })}\n`));
}
