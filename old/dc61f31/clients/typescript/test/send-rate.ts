/** Times one process's verified sends: `node send-rate.js GENESIS URL,... [send|ordered] [IN_FLIGHT] [SECONDS] [BYTES]`. */

import { readFileSync } from "node:fs";

import { Client, Key } from "@tidewater/client";

const [genesis = "", urls = "", way = "send", inFlight = "1000", seconds = "10", bytes = "110"] = process.argv.slice(2);
const [client, key, payload] = [
  new Client(readFileSync(genesis, "utf8"), urls.split(",")),
  Key.generate(),
  new Uint8Array(Number(bytes)),
];
const sender = client.ordered(key);
const send = way === "ordered" ? () => sender.send(payload) : () => client.send(key, payload);

await send();
const [began, cpuBefore, waits] = [performance.now(), process.cpuUsage(), [] as number[]];
const keepSending = async () => {
  for (let now = performance.now(); now < began + 1000 * Number(seconds); now = performance.now()) {
    await send();
    waits.push(performance.now() - now);
  }
};
await Promise.all(Array.from({ length: Number(inFlight) }, keepSending));

const [{ user, system }, count] = [process.cpuUsage(cpuBefore), waits.length];
const rate = (1000 * count) / (performance.now() - began);
waits.sort((a, b) => a - b);
const [p50, p99] = [0.5, 0.99].map((share) => waits[Math.floor(share * count)]?.toFixed(1));
console.log(
  `${rate.toFixed(0)} a second, ${((user + system) / count).toFixed(0)} µs each, p50 ${p50} ms, p99 ${p99} ms`,
);
