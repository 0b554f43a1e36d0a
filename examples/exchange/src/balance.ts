/** Prints a balance on the exchange, checked against the newest state root that the attesters have signed. */

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import { Client } from "@tidewater/client";

import { type BalanceProof, stateRootOf } from "./commitment.js";

const USAGE = "usage: node balance.js --genesis FILE --proofs URL --owner PUBLIC_KEY [--node URL]...";

async function main() {
  const text = { type: "string" } as const;
  const options = { genesis: text, proofs: text, owner: text, node: { ...text, multiple: true } } as const;
  const { genesis, proofs, owner, node } = parseArgs({ options }).values;
  if (!genesis || !proofs || !owner) throw new Error(USAGE);
  const bridge = await new Client(readFileSync(genesis, "utf8"), node).bridge();
  const result = bridge?.waiting.at(-1)?.result ?? bridge?.payable;
  if (!result || bridge?.stopped) throw new Error("the ledger has no result of the attesters, or it is disputed");
  const response = await fetch(`${proofs.replace(/\/$/, "")}/balance/${owner}/${result.slot}`);
  if (!response.ok) throw new Error(`the server says: ${await response.text()}`);
  const proof = (await response.json()) as BalanceProof;
  if (proof.balance.owner !== owner || stateRootOf(proof) !== result.state_root)
    throw new Error("the proof does not lead to the attesters' state root");
  console.log(JSON.stringify({ slot: result.slot, TIDE: proof.balance.TIDE, USD: proof.balance.USD }));
}

await main().catch((error: unknown) => {
  console.error(String(error));
  process.exitCode = 1;
});
