/** Tells a gateway which transactions are worth ordering. */

import { createServer, type IncomingMessage, type Server } from "node:http";
import { json } from "node:stream/consumers";

import type { Judge, Shown } from "./judge.js";

/** While the copy is not current it fails, and users move to another gateway. */
export function admissionServer(judge: Judge, isCurrent: () => boolean): Server {
  const answer = async (request: IncomingMessage) => {
    const { transactions } = (await json(request)) as { transactions: Shown[] };
    if (!isCurrent()) throw new Error("the exchange is catching up");
    return judge.verdicts(transactions);
  };
  return createServer((request, response) => {
    answer(request).then(
      (verdicts) => response.end(JSON.stringify({ verdicts })),
      (error: unknown) => response.writeHead(503).end(String(error)),
    );
  });
}
