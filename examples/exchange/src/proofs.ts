/** Serves the proofs that users need. They verify each one, so anyone's copy will do. */

import { createServer, type Server } from "node:http";

import { type Client, proveWithdrawal } from "@tidewater/client";

import { isHash } from "./command.js";
import type { Exchange } from "./exchange.js";
import type { Reports } from "./reports.js";

const USAGE =
  "ask for /withdrawals/KEY, /withdrawal/NUMBER or /balance/KEY/SLOT, with a KEY of 64 lowercase hex digits";

export function proofServer(client: Client, exchange: Exchange, { commitments }: Reports): Server {
  const withdrawal = async (number: number) => {
    const count = (await client.bridge())?.payable?.count ?? 0;
    if (number >= count || count > exchange.total("withdrawals")) return `withdrawal ${number} is not payable yet`;
    const all = exchange.withdrawalsBetween(0, count);
    const exact = all.map((each) => ({ ...each, amount: BigInt(each.amount) }));
    return { ...proveWithdrawal(exact, number), withdrawal: all[number] };
  };
  /** A string says why there is no answer. */
  const answer = async (path: string): Promise<object | string> => {
    const [, kind, name = "", slot] = path.split("/");
    if (kind === "withdrawal" && /^\d+$/.test(name)) return withdrawal(Number(name));
    if (!isHash(name) || (kind !== "withdrawals" && kind !== "balance")) return USAGE;
    if (kind === "withdrawals")
      return exchange.withdrawalsBetween(0, exchange.total("withdrawals")).filter(({ to }) => to === name);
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
