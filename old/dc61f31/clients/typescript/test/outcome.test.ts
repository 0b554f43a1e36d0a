import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { bytesToHex } from "@noble/hashes/utils.js";
import {
  BrokenPromiseError,
  Client,
  ExpiredError,
  InvalidError,
  type Level,
  NoAnswerError,
  signTransaction,
  UnconfirmedError,
} from "@tidewater/client";

import { Branch, chain, genesis, type Methods, type Params, reads, refuse, serve, transaction, user } from "./mock.js";

const SHORT = { timeoutMs: 1500 };
/** Valid in slots 8 to 40. */
const payment = (text: string) => transaction(text, 40);

/** A final log with an entry in each slot from 6 to 40, and then an empty slot. It has "first" and "last". */
function history(): Branch {
  const branch = new Branch();
  for (let slot = 6; slot <= 40; slot++) {
    branch.append({ 8: payment("first"), 40: payment("last") }[slot] ?? transaction("other", slot), slot);
  }
  branch.append(undefined, 41);
  branch.final = branch.saved;
  return branch;
}

/** A gateway that finds nothing in its own log, and says `cause` to every submission. */
function forgetful(branch: Branch, cause = "unknown"): Methods {
  return {
    ...reads(() => branch),
    tw_submit: () => refuse(cause, null),
    tw_outcome: () => ({ outcome: "never_ordered", checkpoint: branch.checkpoint(), stages: [] }),
  };
}

test("the outcome comes from the log, whatever the node says", async (context) => {
  const client = new Client(genesis, [await serve(context, forgetful(history()))]);
  const indexOf = async (text: string) => {
    const found = await client.outcome(payment(text).bytes);
    return found.outcome === "ordered" ? client.verify(found.preconfirmation).index : found.outcome;
  };
  assert.deepEqual([await indexOf("first"), await indexOf("last"), await indexOf("unsent")], [2, 34, "never_ordered"]);
});

test("a recent outcome needs no ledger though the node lacks most of the log", async (context) => {
  const branch = new Branch("x".repeat(40));
  for (let count = 0; count < 8; count++) branch.append(transaction("other"), 7);
  for (const text of ["first", "other", "other"]) branch.append(payment(text), 8);
  branch.append(undefined, 41);
  branch.final = branch.saved;
  const tw_promise = ({ index }: Params) =>
    index < 40 ? refuse("ledger_unavailable", null) : branch.promise(index, "final");
  const client = new Client(genesis, [await serve(context, { ...forgetful(branch), tw_promise })]);
  const outcomeOf = async (text: string) => (await client.outcome(payment(text).bytes)).outcome;
  assert.deepEqual([await outcomeOf("first"), await outcomeOf("unsent")], ["ordered", "never_ordered"]);
});

test("an expired transaction gets its promise, or an error that is proved", async (context) => {
  const branch = history();
  for (const cause of ["expired", "unknown"]) {
    const client = new Client(genesis, [await serve(context, forgetful(branch, cause))]);
    assert.equal((await client.submit(payment("last").bytes)).index, 34);
    await assert.rejects(client.submit(payment("unsent").bytes), ExpiredError);
  }
});

test("no node can make a transaction pass for never ordered", async (context) => {
  const branch = history();
  const honest = forgetful(branch, "expired");
  const { signatures, ...checkpoint } = branch.checkpoint();
  const early = new Branch();
  early.append(undefined, 40);
  const lies: Methods[] = [
    { tw_outcome: () => ({ checkpoint: early.checkpoint() }) },
    { tw_outcome: () => ({ checkpoint: { ...checkpoint, signatures: signatures.slice(1) } }) },
    { tw_outcome: () => ({ checkpoint: branch.certificate("receipt", checkpoint.header) }) },
    { tw_read: ({ index }) => (index === 2 ? null : branch.page(index, "final")) },
    { tw_read: ({ index }) => branch.page(index === 2 ? 3 : index, "final") },
    { tw_promise: () => branch.promise(0, "final") },
  ];
  for (const lie of lies) {
    const client = new Client(genesis, [await serve(context, { ...honest, ...lie })]);
    await assert.rejects(client.outcome(payment("first").bytes, SHORT), NoAnswerError);
    await assert.rejects(client.submit(payment("first").bytes, SHORT), UnconfirmedError);
  }
});

test("a saved transaction is ordered once it is final", async (context) => {
  const branch = new Branch("a");
  const levels: Level[] = ["saved", "final"];
  branch.final = 1;
  const tw_outcome = () => ({ promise: branch.promise(0, levels.shift() ?? "final"), checkpoint: branch.checkpoint() });
  const found = await new Client(genesis, [await serve(context, { tw_outcome })]).outcome(transaction("a").bytes);
  assert.equal(found.outcome === "ordered" && found.preconfirmation.level, "final");
});

test("a transaction that no gateway could take is invalid, and not worth another try", async (context) => {
  const client = new Client(genesis, [await serve(context, forgetful(new Branch("a"), "expiry_too_far"))]);
  const sign = (chain: string, expiry: number) => signTransaction(chain, user, 0n, expiry, new Uint8Array(1)).bytes;
  const altered = sign(chain, 20).fill(1, 61, 62);
  await assert.rejects(client.submit(altered), new InvalidError("the sender's signature is wrong"));
  await assert.rejects(client.submit(sign("ab".repeat(32), 20)), /InvalidError.*another chain/);
});

test("no word of a gateway ends a submission, whatever this machine's clock says of the expiry", async (context) => {
  const { bytes } = transaction("far ahead", 900_000);
  for (const cause of ["expiry_too_far", "bad_signature", "not_a_gateway", "expired"]) {
    const client = new Client(genesis, [await serve(context, forgetful(new Branch("a"), cause))]);
    await assert.rejects(client.submit(bytes), { name: "UnconfirmedError", transaction: bytes });
  }
});

test("a send that is interrupted gives the bytes that have left", async (context) => {
  const stop = new AbortController();
  let offered = "";
  const tw_submit = (params: Params) => ((offered = params.transaction), stop.abort(), new Promise(() => undefined));
  const client = new Client(genesis, [await serve(context, { ...forgetful(new Branch("a")), tw_submit })]);
  const hasBytes = (error: unknown) => error instanceof UnconfirmedError && bytesToHex(error.transaction) === offered;
  await assert.rejects(client.send(user, "pay", { signal: stop.signal }), hasBytes);
});

test("a broken promise leads to the outcome of its transaction", async (context) => {
  const [loser, winner] = [new Branch("ab"), new Branch("aXb")];
  winner.final = 3;
  const url = await serve(context, {
    ...reads(() => winner),
    tw_submit: () => loser.promise(1, "saved"),
    tw_outcome: () => ({ promise: winner.promise(2, "final"), checkpoint: winner.checkpoint() }),
  });
  const client = new Client(genesis, [url]);
  const error = await client.submit(transaction("b").bytes, { wait: "final" }).catch((error: unknown) => error);
  assert(error instanceof BrokenPromiseError && error.transaction);
  assert.match(error.message, /outcome/);
  const found = await client.outcome(error.transaction);
  assert.equal(found.outcome === "ordered" && found.preconfirmation.index, 2);
});

test("an ordered send that is interrupted gives the bytes that have left", async (context) => {
  const stop = new AbortController();
  let offered = "";
  const tw_submit = (params: Params) => ((offered = params.transaction), stop.abort(), new Promise(() => undefined));
  const client = new Client(genesis, [await serve(context, { ...forgetful(new Branch("a")), tw_submit })]);
  const hasBytes = (error: unknown) => error instanceof UnconfirmedError && bytesToHex(error.transaction) === offered;
  await assert.rejects(client.ordered(user).send("pay", { signal: stop.signal }), hasBytes);
});

test("an error that is printed whole shows no key of a URL", async (context) => {
  const url = `${await serve(context, { tw_status: () => refuse("unavailable", null) })}?key=sesame`;
  const showsNone = (error: unknown) =>
    error instanceof NoAnswerError && error.failures.has(url) && !inspect(error).includes("sesame");
  await assert.rejects(new Client(genesis, [url]).status(SHORT), showsNone);
});
