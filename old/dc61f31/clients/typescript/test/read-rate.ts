/** Times verified reads of a whole final log in one process: `node read-rate.js GENESIS URL [feed|subscribe]`. */

import { readFileSync } from "node:fs";

import { Client } from "@tidewater/client";

const [genesis = "", url = "", way = "feed"] = process.argv.slice(2);
const client = new Client(readFileSync(genesis, "utf8"), [url]);
const [{ final }, began, cpuBefore] = [await client.status(), performance.now(), process.cpuUsage()];
let count = 0;
for await (const next of way === "feed" ? client.feed() : client.subscribe()) {
  if ("entries" in next) count += next.entries.length;
  if (count >= final) break;
}
const [{ user, system }, rate] = [process.cpuUsage(cpuBefore), (1000 * count) / (performance.now() - began)];
console.log(`${count} entries, ${rate.toFixed(0)} a second, ${((user + system) / count).toFixed(1)} µs each`);
