import { seeded } from "@tidewater/testing";

import type { Command } from "../src/command.js";

export function funding(owners: string[]): Command[] {
  return owners.flatMap((to): Command[] => [
    { op: "issue", to, asset: "TIDE", amount: 1000 },
    { op: "issue", to, asset: "USD", amount: 100_000 },
  ]);
}

/** Returns a source of payments, crossing orders and cancellations of `ids`, some of which must be refused. */
export function traffic(seed: number, owners: string[], ids: string[]): () => Command {
  const random = seeded(seed);
  return () => {
    const kind = random(10);
    if (kind < 2)
      return {
        op: "pay",
        to: owners[random(owners.length)] ?? "",
        asset: kind ? "USD" : "TIDE",
        amount: 1 + random(1500),
      };
    if (kind < 4) return { op: "cancel", order: ids[random(ids.length)] ?? "" };
    return { op: kind % 2 ? "buy" : "sell", price: 95 + random(10), quantity: 1 + random(40) };
  };
}
