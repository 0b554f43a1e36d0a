/** Tells a gateway which transactions are worth ordering: those that the exchange would carry out now. */

import { createServer, type IncomingMessage, type Server } from "node:http";
import { json } from "node:stream/consumers";

import { parseCommand } from "./command.js";
import type { Exchange } from "./exchange.js";

/** While the copy is not current it fails, and users move to another gateway. */
export function admissionServer(exchange: Exchange, isCurrent: () => boolean): Server {
  const judge = async (request: IncomingMessage) => {
    const { transactions } = (await json(request)) as { transactions: { sender: string; payload: string }[] };
    if (!isCurrent()) throw new Error("the exchange is catching up");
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
