import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, NoAnswerError, NodeError } from "@tidewater/client";

import { Nodes } from "#internal/nodes";

import { genesis } from "./mock.js";

/** Each gateway fails as its name says. All but those that do not admit take the transaction at the second try. */
function send(...names: string[]): Promise<string> {
  const [urls, tried] = [names.map((name, place) => `http://gateway.invalid/${place}/${name}`), new Set<string>()];
  const attempt = ({ url }: { url: string }) => {
    if (url.endsWith("refuses")) return Promise.reject(new NodeError("no", "not_admitted", null));
    if (tried.has(url)) return Promise.resolve(url);
    tried.add(url);
    return Promise.reject(url.endsWith("busy") ? new NodeError("busy", "overloaded", 0) : new Error("down"));
  };
  const submission = { bytes: 200, isHedged: true, attempt, reconnect: () => undefined };
  return new Nodes(urls, new Client(genesis).verifier).send({ timeoutMs: 60_000, hedgeMs: 1000 }, submission);
}

test("a refusal by most gateways waits for one that is busy, and not for one that is down", async () => {
  await assert.rejects(send("refuses", "down", "refuses"), NoAnswerError);
  assert.match(await send("refuses", "busy", "refuses"), /busy$/);
  assert.match(await send("refuses", "down"), /down$/);
});
