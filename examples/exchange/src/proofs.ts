/** Serves the proofs that users need. They verify each one, so anyone's copy will do. */

import { createServer, type Server } from "node:http";

import type { Client } from "@tidewater/client";

import { isHash } from "./command.js";
import type { Reports } from "./reports.js";
import type { WithdrawalIndex } from "./withdrawal-index.js";

const USAGE =
  "ask for /withdrawals/KEY, /withdrawal/NUMBER or /balance/KEY/SLOT, with a KEY of 64 lowercase hex digits";

export function proofServer(client: Client, withdrawals: WithdrawalIndex, { commitments }: Reports): Server {
  const withdrawal = async (number: number) => {
    const count = (await client.bridge())?.payable?.count ?? 0;
    return withdrawals.prove(number, count) ?? `withdrawal ${number} is not payable yet`;
  };
  /** A string says why there is no answer. */
  const answer = async (path: string): Promise<object | string> => {
    const [, kind, name = "", slot] = path.split("/");
    if (kind === "withdrawal" && /^\d+$/.test(name)) return withdrawal(Number(name));
    if (!isHash(name) || (kind !== "withdrawals" && kind !== "balance")) return USAGE;
    if (kind === "withdrawals") return withdrawals.of(name);
    const commitment = commitments.get(Number(slot));
    return commitment ? (commitment.prove(name) ?? "the key has no balance") : "this copy holds no state of that slot";
  };
  return createServer(({ url = "" }, response) => {
    answer(url).then(
      (found) =>
        typeof found === "string"
          ? response.writeHead(404).end(`${found}\n`)
          : response.end(`${JSON.stringify(found)}\n`),
      (error: unknown) => response.writeHead(503).end(`${String(error)}\n`),
    );
  });
}
