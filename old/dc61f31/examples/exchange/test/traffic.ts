import { seeded } from "@tidewater/testing";

import type { Command } from "../src/command.js";

/** What an issuer that has deposited enough sends to set the owners up. */
export function funding(owners: string[]): Command[] {
  return owners.flatMap((to): Command[] => [
    { op: "pay", to, asset: "TIDE", amount: 1000 },
    { op: "issue", to, amount: 100_000 },
  ]);
}

/** Returns a source of payments, crossing orders that expire within 4 s, and cancellations of `ids`. Some must be refused. */
export function traffic(seed: number, owners: string[], ids: string[]): (nowMs: number) => Command {
  const random = seeded(seed);
  return (nowMs) => {
    const kind = random(10);
    if (kind < 2)
      return {
        op: "pay",
        to: owners[random(owners.length)] ?? "",
        asset: kind ? "USD" : "TIDE",
        amount: 1 + random(1500),
      };
    if (kind < 4) return { op: "cancel", order: ids[random(ids.length)] ?? "" };
    return {
      op: kind % 2 ? "buy" : "sell",
      price: 95 + random(10),
      quantity: 1 + random(40),
      expiresMs: nowMs + random(4000),
    };
  };
}
