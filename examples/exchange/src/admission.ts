/** Tells a gateway which transactions are worth ordering: those that the exchange would carry out now. */

import { createServer, type IncomingMessage, type Server } from "node:http";
import { json } from "node:stream/consumers";

import { parseCommand } from "./command.js";
import type { Exchange } from "./exchange.js";

/** A copy that is further behind would turn funded users away. It fails, and they move to another gateway. */
const MAX_LAG_MS = 10_000;

export function admissionServer(exchange: Exchange): Server {
  const judge = async (request: IncomingMessage) => {
    const { transactions } = (await json(request)) as { transactions: { sender: string; payload: string }[] };
    if (Date.now() - exchange.total("timeMs") > MAX_LAG_MS) throw new Error("the exchange is catching up");
    return transactions.map(
      ({ sender, payload }) => exchange.objection(sender, parseCommand(Buffer.from(payload, "hex"))) ?? true,
    );
  };
  return createServer((request, response) => {
    judge(request).then(
      (verdicts) => response.end(JSON.stringify({ verdicts })),
      (error: unknown) => response.writeHead(503).end(String(error)),
    );
  });
}
