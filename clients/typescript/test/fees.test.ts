import assert from "node:assert/strict";
import { test } from "node:test";

import { Verifier } from "@tidewater/client";
import { vectorText } from "@tidewater/testing";

import { bytes32, parseJson, struct } from "#internal/codec";
import { Genesis, LedgerAnswer, Query } from "#internal/formats";
import { verifyAnswer } from "#internal/ledger";

test("fees are part of the chain id, and the funds and the tabs verify", () => {
  const Vectors = struct({ genesis: Genesis, chain: bytes32, query: Query, state: LedgerAnswer }, "ignore");
  const { genesis, chain, query, state } = Vectors.read(parseJson(vectorText("fees")));
  const verifier = new Verifier(
    JSON.stringify(genesis, (_, value: unknown) => (typeof value === "bigint" ? String(value) : value)),
  );
  assert.equal(verifier.chain, chain);
  const [first, ...rest] = verifyAnswer(verifier.block(state.block), query, state.answer).items;
  assert.ok(first && "funds" in first && first.funds.purses.length === genesis.gateways.length);
  const payers = rest.flatMap((item) => ("tab" in item && item.tab.paid > 0n ? [item.tab.gateway] : []));
  assert.deepEqual(payers, [3]);
});
