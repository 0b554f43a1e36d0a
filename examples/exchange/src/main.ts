/** Follows the log from its start, and prints a line of JSON after each update. */

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import { Client } from "@tidewater/client";

import { stateHash, toJson } from "./exchange.js";
import { Replica } from "./replica.js";

const { genesis, node, issuer } = parseArgs({
  options: { genesis: { type: "string" }, node: { type: "string", multiple: true }, issuer: { type: "string" } },
}).values;
if (!genesis || !issuer || !/^[0-9a-f]{64}$/.test(issuer)) {
  console.error("usage: node main.js --genesis FILE --issuer PUBLIC_KEY [--node URL]...");
  process.exit(2);
}

const client = new Client(readFileSync(genesis, "utf8"), node);
const replica = new Replica(issuer);
for await (const update of client.subscribe({ onError: (error) => console.error(error.message) })) {
  replica.apply(update);
  const { book, trades, balances } = replica.state;
  const [bid, ask] = [book.buy, book.sell].map(([best]) => best?.price ?? null);
  console.log(
    toJson({ entries: replica.length, hash: stateHash(replica.state), accounts: balances.size, trades, bid, ask }),
  );
}
