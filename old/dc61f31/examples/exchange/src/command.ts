/** What the exchange's users put in a payload: one JSON object, whose numbers are positive integers. */

export type Asset = "TIDE" | "USD";
export type Side = "buy" | "sell";

export type Command =
  | { op: "issue"; to: string; amount: number }
  | { op: "pay"; to: string; asset: Asset; amount: number }
  | { op: Side; price: number; quantity: number; expiresMs: number }
  | { op: "cancel"; order: string };

const decoder = new TextDecoder("utf-8", { fatal: true });
const isHash = (value: unknown): value is string => typeof value === "string" && /^[0-9a-f]{64}$/.test(value);
const isCount = (value: unknown): value is number => Number.isSafeInteger(value) && Number(value) > 0;

/** The log holds whatever anyone sent, so a payload that is not a command is no error. */
export function parseCommand(payload: Uint8Array): Command | undefined {
  // Throwing takes longer than any command.
  if (payload[0] !== 0x7b) return undefined;
  let json: unknown;
  try {
    json = JSON.parse(decoder.decode(payload));
  } catch {
    return undefined;
  }
  const {
    op,
    to,
    asset,
    amount,
    price,
    quantity,
    order,
    expiresMs = Number.MAX_SAFE_INTEGER,
  } = json as Record<string, unknown>;
  if (op === "issue" && isHash(to) && isCount(amount)) return { op, to, amount };
  if (op === "pay" && isHash(to) && (asset === "TIDE" || asset === "USD") && isCount(amount))
    return { op, to, asset, amount };
  if ((op === "buy" || op === "sell") && isCount(price) && isCount(quantity) && isCount(expiresMs))
    return { op, price, quantity, expiresMs };
  return op === "cancel" && isHash(order) ? { op, order } : undefined;
}
