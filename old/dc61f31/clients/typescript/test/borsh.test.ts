import assert from "node:assert/strict";
import { test } from "node:test";

import { InvalidError } from "@tidewater/client";
import { vectorText } from "@tidewater/testing";

import { type Codec, decode, encode, isObject, list, parseJson, struct } from "#internal/codec";
import { Block, Epoch, Genesis, Header, Page } from "#internal/formats";

const Pages = struct({ valid: list(struct({ page: Page }, "ignore")) }, "ignore");
const pages = Pages.read(parseJson(vectorText("pages"))).valid;

test("both layouts of each structure come back as they were written", () => {
  const objects = (json: unknown): unknown[] =>
    typeof json === "object" && json ? [json, ...Object.values(json).flatMap(objects)] : [];
  const all = ["versions", "promises"].flatMap((name) => objects(parseJson(vectorText(name))));
  const kinds: Record<string, Codec<unknown>> = {
    entries_root: Header,
    end_slot: Epoch,
    state_root: Block,
    epoch_slots: Genesis,
  };
  for (const [field, codec] of Object.entries(kinds)) {
    const values = all.filter((json) => isObject(json) && field in json).map((json) => codec.read(json));
    assert(values.length > 0, field);
    for (const value of values) assert.deepEqual(decode(codec, encode(codec, value)), value);
  }
});

test("damaged Borsh is refused, or is the one encoding of what it gives", () => {
  const borsh = encode(Page, pages[0]?.page ?? assert.fail());
  for (const [place, byte] of borsh.entries()) {
    assert.throws(() => decode(Page, borsh.subarray(0, place)), InvalidError);
    const damaged = borsh.with(place, byte ^ 0x82);
    try {
      assert.deepEqual(encode(Page, decode(Page, damaged)), damaged);
    } catch (error) {
      if (!(error instanceof InvalidError)) throw error;
    }
  }
});
