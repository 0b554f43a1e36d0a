/** The three lists: latest entries, handoffs, and slashings. */
/** @import { Charge, Ledger, NodeEvent, Slashing, Status } from "./api.js" */

import { byId, compact, count, counted, el, fill, payloadOf, senderOf, terms } from "./dom.js";
import { isSilent } from "./gateways.js";
import { call } from "./node.js";
import { leaderOf } from "./schedule.js";

const LATEST = 7;
let listedAt = 0;

/**
 * @param {string} label
 * @param {string} tone
 * @param {string} text
 * @param {Node[]} before
 */
function row(label, tone, text, ...before) {
  return el("li", "row", ...before, el("span", `pill ${tone}`, label), el("span", "", text));
}

/** @param {Status} status */
export async function showLatest({ saved }) {
  const list = byId("latest");
  // A list that moved under the pointer could not be picked from.
  if (saved === listedAt || list.matches(":hover, :has(:focus-visible)")) return;
  const rows = [];
  for (let next = Math.max(0, saved - LATEST); next < saved;) {
    const page = await call("tw_read", { index: next });
    if (!page) return;
    for (const { fragment, transactions } of page.fragments) {
      const first = fragment.header.first_index;
      for (const transaction of transactions.slice(next - first, Math.max(0, saved - first))) {
        const link = el(
          "a",
          "row",
          el("span", "", count(next)),
          el("code", "dim", senderOf(transaction).slice(0, 6)),
          payloadOf(transaction, 64),
        );
        rows.unshift(el("li", "", Object.assign(link, { href: `#${next++}` })));
      }
    }
  }
  fill(list, rows);
  listedAt = saved;
}

/**
 * @param {NodeEvent} event
 * @param {Ledger | undefined} ledger
 * @returns {[label: string, tone: string, text: string] | undefined}
 */
function describe(event, ledger) {
  switch (event.event) {
    case "handoff": {
      const { slot, leader, takeover, skipped, adopted } = event;
      const registered = ledger?.answer.items.find(({ gateway }) => gateway?.member.id === leader)?.gateway?.member
        .name;
      const notes = [`slot ${count(slot)} to ${leaderOf(slot) ?? registered ?? `gateway number ${leader}`}`];
      if (skipped > 0) notes.push(`${count(skipped)} skipped`);
      if (adopted > 0) notes.push(`${count(adopted)} adopted`);
      return [takeover ? "takeover" : "handoff", takeover ? "warn" : "saved", notes.join(", ")];
    }
    case "gave_up":
      return ["gave up", "bad", `slot ${count(event.slot)}: ${event.reason}`];
    case "lost_turn":
      return ["lost turn", "bad", `slot ${count(event.slot)}: ${event.reason}`];
    case "declining":
      return ["declines", "warn", `this gateway will not lead: ${event.reason}`];
    case "recovered":
      return ["willing", "saved", "this gateway will lead again"];
    case "rewound":
      return ["rewind", "bad", `entries from ${count(event.index)} on were replaced`];
    default:
      return undefined;
  }
}

/**
 * @param {Status} status
 * @param {Ledger | undefined} ledger
 */
export function showEvents({ events }, ledger) {
  const rows = events.flatMap((event) => {
    const [told, time] = [describe(event, ledger), new Date(event.unix_ms).toLocaleTimeString("en-GB")];
    return told ? [row(...told, el("span", "dim", time))] : [];
  });
  fill(byId("events"), rows.reverse());
}

/** @param {Slashing} slashing */
function slashed({ name, offence, height, stake, pool, paid, saved_claims, signed_claims, closed }) {
  const claims = counted(saved_claims + signed_claims, "claim");
  const state = closed ? `${compact(paid)} paid on ${claims}` : `${compact(pool)} open to claims, ${claims} so far`;
  return row(
    "slashed",
    "bad",
    `${name} lost ${compact(stake)} at block ${count(height)} for ${offence.replaceAll("_", " ")}; ${state}`,
  );
}

/** @param {Charge} charge */
function charged({ slot, witnesses, paid, claims }) {
  const absent = counted(witnesses.length, "absent gateway");
  const state = `${compact(paid)} paid, ${counted(claims, "claim")}`;
  return row("charged", "warn", `The sign-off of slot ${count(slot)} lost promises, charged to ${absent}; ${state}`);
}

/**
 * @param {Status} status
 * @param {Ledger | undefined} ledger
 */
export function showSlashings({ offences, peers }, ledger) {
  const items = ledger?.answer.items ?? [];
  const slashings = items.flatMap(({ slashing }) => slashing ?? []);
  const proved = offences
    .filter(({ offender }) => !slashings.some(({ gateway }) => gateway === offender))
    .map(({ name }) => row("proof", "warn", `${name} lied; the ledger shows no slashing for it`));
  const charges = items.flatMap(({ charge }) => charge ?? []).reverse();
  slashings.sort((a, b) => b.height - a.height);
  fill(byId("slashings"), [...proved, ...slashings.map(slashed), ...charges.map(charged)]);

  const totals = items[0]?.totals;
  if (!totals) return;
  const standings = items.flatMap(({ gateway }) => gateway?.standing ?? []);
  const tally = [...new Set(standings)]
    .sort()
    .map((kind) => `${standings.filter((other) => other === kind).length} ${kind}`);
  const down = peers.filter(isSilent).length;
  fill(
    byId("stakes"),
    terms([
      ["Registered", tally.join(", ") + (down > 0 ? `; ${count(down)} down` : "")],
      ["Staked", count(totals.stakes)],
      ["Open to claims", count(totals.pools)],
      ["Burnt", count(totals.burnt)],
    ]),
  );
}
