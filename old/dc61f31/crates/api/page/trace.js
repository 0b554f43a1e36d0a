/** The search, which follows one transaction until it settles or its sender is compensated. */
/** @import { Evidence, Judgement, Level, Progress } from "./api.js" */

import { byId, count, duration, el, fill, payloadOf, senderOf, terms } from "./dom.js";
import { call, Refusal, sleep } from "./node.js";

const PAUSE_MS = 500;
const ROADS = {
  kept: ["received", "signed", "saved", "final", "settled"],
  broken: ["signed", "lost", "claimable", "claimed", "paid"],
};
/** @type {Record<string, string>} */
const TONES = { received: "saved", signed: "saved", lost: "bad", claimable: "warn", claimed: "warn", paid: "saved" };
const VERDICTS = {
  unknown:
    "This node cannot tell. It may be pending at another gateway, or older than the node's window. Still looking.",
  received: "Pending: this gateway has taken it, and waits for it to be saved.",
  expired: "Never ordered: it has expired, and none of the slots in which it was valid has it.",
  signed: "Its leader has promised the position, but this node does not hold it there.",
  saved: "Saved: enough witnesses have it on disk.",
  final: "Final: a quorum holds it, and no handoff can drop it.",
  settled: "Settled: it is on the base ledger, at the promised position.",
  lost: "It has lost its position. No stake is open to claims, unless a claim finds who is to blame.",
  claimable: "It has lost its position. A stake is open to claims.",
  claimed: "The claim is recorded, and is paid when the claim window closes.",
  paid: "Its sender has been compensated",
};

/**
 * @typedef {object} Trace
 * @property {string} [id]
 * @property {number} [index]
 * @property {Evidence} [promise] the first one seen, which is the one that may be broken
 * @property {Evidence | null} [held] what the node holds for the id now
 * @property {Progress} [progress]
 * @property {Judgement} [judgement]
 * @property {string} [transaction] as the node's log has it
 * @property {{ transaction?: string }} [paste] anyone may have edited it, so its bytes are never shown and serve only a claim
 */

/** @type {Trace | undefined} */
let followed;

/**
 * @param {string} query
 * @returns {Trace | undefined}
 */
function parse(query) {
  if (/^(0x)?[0-9a-fA-F]{64}$/.test(query)) return { id: query.slice(-64).toLowerCase() };
  if (/^\d[\d,]{0,17}$/.test(query)) return { index: Number(query.replaceAll(",", "")) };
  try {
    /** @type {unknown} */
    const json = JSON.parse(query);
    const { evidence, transaction } = /** @type {{ evidence: Evidence, transaction: unknown }} */ (json);
    const whole = typeof evidence.id === "string" && Number.isInteger(evidence.index + evidence.fragment.header.slot);
    const paste = { transaction: typeof transaction === "string" ? transaction : undefined };
    return whole ? { id: evidence.id, promise: evidence, paste } : undefined;
  } catch {
    return undefined;
  }
}

/**
 * @param {Evidence} promise
 * @returns {Level}
 */
function levelOf({ backing }) {
  if (backing === "none") return "signed";
  if ("block" in backing) return "settled";
  return backing.certificate.certificate.kind === "receipt" ? "saved" : "final";
}

/**
 * The ledger may be down or have no block yet, which must not hide what the node itself knows.
 * @param {unknown} error
 */
function withoutLedger(error) {
  if (error instanceof Refusal && (error.cause === "no_block_yet" || error.cause === "ledger_unavailable"))
    return undefined;
  throw error;
}

/**
 * A transaction whose promise lost may not be in the log, but the ledger lists its claim under its id.
 * @param {string} id
 * @returns {Promise<Judgement | undefined>}
 */
async function claimFor(id) {
  const query = { first: { claim: [id, 0] }, last: { claim: [id, Number.MAX_SAFE_INTEGER] } };
  const ledger = await call("tw_ledger", { query }).catch(withoutLedger);
  const claim = ledger?.answer.items.find((item) => item.claim?.id === id)?.claim;
  return claim && (claim.paid === null ? { fate: "claimed" } : { fate: "paid", amount: claim.paid });
}

/** @param {Trace} trace */
async function refresh(trace) {
  const atIndex = trace.id === undefined ? await call("tw_promise", { index: trace.index }) : null;
  trace.id ??= atIndex?.id;
  if (trace.id === undefined) return;
  trace.progress = await call("tw_outcome", { id: trace.id });
  const held = (trace.held = trace.progress.promise ?? atIndex);
  if (held) {
    trace.promise ??= held;
    const { first_index, entries_root } = held.fragment.header;
    const [part] =
      trace.transaction === undefined ? ((await call("tw_read", { index: held.index }))?.fragments ?? []) : [];
    if (part?.fragment.header.entries_root === entries_root)
      trace.transaction = part.transactions[held.index - first_index];
  }
  // A pasted promise is shown only once the node has verified it, as it does for its fate.
  if (!trace.paste && (held || trace.progress.outcome === "pending")) show(trace);
  const { id, promise } = trace;
  trace.judgement = promise ? await call("tw_fate", { promise }).catch(withoutLedger) : await claimFor(id);
}

/**
 * @param {Trace} trace
 * @returns {keyof typeof VERDICTS}
 */
function stageOf({ promise, held, progress, judgement }) {
  if (judgement && judgement.fate !== "pending") return judgement.fate;
  if (held && held.index === promise?.index) return levelOf(held);
  if (judgement) return "signed";
  if (progress?.outcome === "pending") return "received";
  return progress?.outcome === "never_ordered" ? "expired" : "unknown";
}

/**
 * When the gateway received the transaction, or how long a later step took. Only that gateway knows.
 * @param {string} step
 * @param {Progress["stages"]} stages
 */
function timeOf(step, stages) {
  const place = stages.findIndex(({ stage }) => stage === step);
  const [before, own] = [stages[place - 1], stages[place]];
  if (!own) return "";
  return before
    ? `+${duration((own.unix_us - before.unix_us) / 1000)}`
    : new Date(own.unix_us / 1000).toLocaleTimeString();
}

/** @param {Trace} trace */
function show(trace) {
  if (trace !== followed) return;
  const [stage, { id, promise, held, judgement, transaction }] = [stageOf(trace), trace];
  const road = ROADS.broken.indexOf(stage) > 0 ? ROADS.broken : ROADS.kept;
  fill(
    byId("steps"),
    road.map((step, place) => {
      const time = el("small", "", timeOf(step, trace.progress?.stages ?? []));
      return el("li", place <= road.indexOf(stage) ? (TONES[step] ?? step) : "", step, time);
    }),
  );
  say(stage === "paid" ? `${VERDICTS.paid} with ${count(judgement?.amount ?? 0)}.` : VERDICTS[stage]);
  byId("claim").hidden =
    !["lost", "claimable"].includes(stage) || (transaction ?? trace.paste?.transaction) === undefined;

  /** @type {[string, Node | string][]} */
  const facts = id === undefined ? [] : [["Id", el("code", "", id)]];
  if (promise)
    facts.push(["Position", `index ${count(promise.index)}, in slot ${count(promise.fragment.header.slot)}`]);
  if (held && held.index !== promise?.index)
    facts.push(["Ordered again", `index ${count(held.index)}, ${levelOf(held)}`]);
  if (held && held.backing !== "none" && "block" in held.backing)
    facts.push(["Ledger block", count(held.backing.block.block.value.height)]);
  if (judgement?.closes_height) facts.push(["Claims close", `at block ${count(judgement.closes_height)}`]);
  if (transaction !== undefined)
    facts.push(["Sender", el("code", "", senderOf(transaction))], ["Payload", payloadOf(transaction, 512)]);
  fill(byId("facts"), terms(facts));
}

/** @param {string} text */
function say(text) {
  if (byId("verdict").textContent !== text) byId("verdict").textContent = text;
}

/** @param {string} query */
async function follow(query) {
  const trace = (followed = parse(query));
  byId("trace").hidden = query === "";
  byId("claim").hidden = true;
  for (const part of ["steps", "facts"]) fill(byId(part), []);
  say(trace ? "Looking." : "Enter a transaction's id (64 hex digits), a log index, or a preconfirmation as JSON.");
  while (trace && trace === followed) {
    try {
      await refresh(trace);
      show(trace);
      // The gateway notes the time of settlement a moment after its log shows it.
      const last = trace.progress?.stages.at(-1)?.stage;
      if (["settled", "paid"].includes(stageOf(trace)) && (last ?? "settled") === "settled") return;
    } catch (error) {
      if (trace === followed)
        say(error instanceof Refusal ? `The node refuses: ${error.message}.` : "The node does not answer.");
      if (error instanceof Refusal && String(error.cause).startsWith("invalid")) return;
    }
    await sleep(PAUSE_MS);
  }
}

async function claim() {
  const [button, { promise, transaction, paste } = {}] = [byId("claim"), followed];
  const handIn = () => call("tw_claim", { promise, transaction: transaction ?? paste?.transaction });
  // The first call for a loss that nobody has reported only opens the stake.
  button.textContent = await handIn()
    .catch(() => sleep(PAUSE_MS).then(handIn))
    .then(
      () => "Claimed: the next block will show it",
      (/** @type {unknown} */ error) =>
        `Try again: ${error instanceof Refusal ? error.message : "the node does not answer"}`,
    );
}

/** An id or an index goes in the address, so that a search can be linked to. */
export function startSearch() {
  const input = /** @type {HTMLInputElement} */ (byId("query"));
  const search = (/** @type {string} */ query) => {
    history.replaceState(null, "", /^\w{1,66}$/.test(query) ? `#${query}` : location.pathname);
    byId("claim").textContent = "Claim compensation";
    void follow((input.value = query));
    if (query !== "") scrollTo({ top: 0 });
  };
  byId("search").addEventListener("submit", (event) => {
    event.preventDefault();
    search(input.value.trim());
  });
  byId("close").addEventListener("click", () => search(""));
  byId("claim").addEventListener("click", () => void claim());
  addEventListener("hashchange", () => search(location.hash.slice(1)));
  byId("search").hidden = false;
  search(location.hash.slice(1));
}
