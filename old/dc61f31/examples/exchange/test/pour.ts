/** A load generator on the binary stream. It verifies no answer, so that one process can send a whole chain's traffic. */

import assert from "node:assert/strict";
import { request } from "node:http";
import type { Duplex } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

const TICK_MS = 10;

/** Sends the transactions at `rate` a second. Each goes to two gateways, since one may be killed before it forwards. */
export async function pour(urls: string[], transactions: Uint8Array[], rate: number) {
  const streams = new Map<string, Duplex>();
  const open = (url: string) => {
    const again = () => (streams.delete(url), setTimeout(open, 500, url).unref());
    request(`${url}/stream`, { headers: { connection: "upgrade", upgrade: "tidewater-stream/1" } })
      .on("upgrade", (_, stream) =>
        streams.set(
          url,
          stream
            .on("error", () => undefined)
            .on("close", again)
            .resume(),
        ),
      )
      .on("error", again)
      .end();
  };
  urls.forEach(open);
  await sleep(100);
  for (let [sent, turn, began] = [0, 0, performance.now()]; sent < transactions.length; turn++) {
    await sleep(TICK_MS);
    const due = transactions.slice(sent, Math.floor((rate * (performance.now() - began)) / 1000));
    const frames = Buffer.alloc(due.reduce((sum, bytes) => sum + 12 + bytes.length, 0));
    let at = 0;
    for (const bytes of due) {
      frames.writeUInt32LE(bytes.length, at);
      frames.writeUInt32LE(sent++, at + 4);
      frames.set(bytes, at + 12);
      at += 12 + bytes.length;
    }
    const live = [...streams.values()];
    assert(live.length > 1, "the gateways are down");
    for (const step of [0, 1]) live[(turn + step) % live.length]?.write(frames);
  }
}
