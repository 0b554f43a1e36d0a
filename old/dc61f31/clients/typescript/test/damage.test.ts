/** True answers with seeded edits. Each is refused with `InvalidError`, or proves what it proved before. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { InvalidError, Verifier, verifyPreconfirmation } from "@tidewater/client";
import { seeded, vectorText } from "@tidewater/testing";

import { parseJson } from "#internal/codec";
import { Evidence, Judgement, LedgerAnswer, type Level, Page, Query, SignedEpoch } from "#internal/formats";
import { deriveFate, verifyAnswer } from "#internal/ledger";

type Random = ReturnType<typeof seeded>;
type Sample = [answer: unknown, prove: (json: unknown) => unknown];

const NUMBERS = ["0", "1", "-1", "0.5", "1e999", "4294967295", "9007199254740991", "18446744073709551615"];
const DEEP = "[".repeat(20_000) + "]".repeat(20_000);
const OTHERS = ["null", "true", '""', '"none"', '"constructor"', "[]", "{}", '{"__proto__":{}}', DEEP];

const pick = <T>(random: Random, from: readonly T[]) => from[random(from.length)] ?? assert.fail();

/** The text of `value` with one part of it replaced, dropped, repeated, or changed in one character. */
function damaged(random: Random, value: unknown): string {
  const text = JSON.stringify(value);
  if (typeof value === "object" && value !== null && text.length > 2 && random(12) > 0) {
    const [list, entries] = [Array.isArray(value), Object.entries(value)];
    const parts = entries.map(([name, part]) => ({ name, text: JSON.stringify(part) }));
    const at = random(parts.length);
    const [part, how] = [parts[at] ?? assert.fail(), random(12)];
    if (how === 0) parts.splice(at, 1);
    else if (how === 1) parts.splice(at, random(2), pick(random, parts));
    else part.text = damaged(random, entries[at]?.[1]);
    const inner = parts.map(({ name, text }) => (list ? text : `"${name}":${text}`)).join();
    return list ? `[${inner}]` : `{${inner}}`;
  }
  if (random(2) === 0) return pick(random, typeof value === "number" ? NUMBERS : OTHERS);
  const at = random(text.length);
  return text.slice(0, at) + pick(random, ["", '"', "\\", "0", "1", "2", "7", "a", "f"]) + text.slice(at + 1);
}

function check(seed: number, samples: Sample[]) {
  const [random, rounds] = [seeded(seed), 1000];
  const truths = samples.map(([answer, prove]) => ({ answer, prove, truth: prove(answer) }));
  let refused = 0;
  for (let round = 0; round < rounds; round++) {
    const { answer, prove, truth } = pick(random, truths);
    const text = damaged(random, answer);
    try {
      assert.deepEqual(prove(parseJson(text)), truth);
    } catch (error) {
      if (!(error instanceof InvalidError)) throw new Error(`round ${round}: ${text.slice(0, 9999)}`, { cause: error });
      refused++;
    }
  }
  assert(refused > rounds / 2);
}

const pages = parseJson(vectorText("pages")) as {
  epochs: unknown[];
  valid: { page: unknown; index: number; level: Level }[];
};
const ledger = parseJson(vectorText("ledger")) as {
  valid: { query: unknown; result: unknown }[];
  fates: { promise: unknown; result: unknown }[];
};
const promises = parseJson(vectorText("promises")) as { valid: { preconfirmation: unknown }[] };

const verifier = new Verifier(vectorText("genesis"));
for (const epoch of pages.epochs) verifier.addEpoch(SignedEpoch.read(epoch));

test("a damaged page gives no other entries", () => {
  const samples = pages.valid.map(({ page, index, level }): Sample => {
    const read = (json: unknown) => verifier.page(Page.read(json), index, level);
    // Without its last fragment, a page can be a true shorter one.
    const all = read(page);
    return [page, (json) => Object.assign([...all], read(json))];
  });
  check(1, samples);
});

test("a damaged preconfirmation or epoch proves nothing else", () => {
  const prove = (json: unknown) => {
    const { id, index, slot, level, epochs } = verifyPreconfirmation(verifier, json);
    return { id, index, slot, level, epochs: epochs.map(({ value }) => value) };
  };
  const samples = promises.valid.map(({ preconfirmation }): Sample => [preconfirmation, prove]);
  check(2, samples);
});

test("a damaged ledger answer gives no other items", () => {
  const samples = ledger.valid.map(({ query, result }): Sample => {
    const prove = ({ block, answer }: LedgerAnswer) => verifyAnswer(verifier.block(block), Query.read(query), answer);
    return [result, (json) => prove(LedgerAnswer.read(json))];
  });
  check(3, samples);
});

test("a damaged judgement gives no other fate", () => {
  const samples = ledger.fates.map(({ promise, result }): Sample => {
    return [result, (json) => deriveFate(verifier, Evidence.read(promise), Judgement.read(json))];
  });
  check(4, samples);
});
