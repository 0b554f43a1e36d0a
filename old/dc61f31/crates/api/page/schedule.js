/** The strip of slots, which slides as the log moves on. */
/** @import { Duty, Status } from "./api.js" */

import { byId, count, el, fill } from "./dom.js";
import { hasStopped, isSilent } from "./gateways.js";
import { call } from "./node.js";

const [BEHIND, AHEAD] = [9, 8];

/** @type {Duty[]} */
let duties = [];
/** @type {Map<number, HTMLElement>} */
const cards = new Map();

/** @param {Status} status */
export async function learnSchedule({ slot }) {
  const first = Math.max(1, slot - BEHIND);
  if (leaderOf(first) && leaderOf(slot + 2 * AHEAD)) return;
  duties = await call("tw_schedule", { slot: first, count: 64 });
}

/** @param {number} slot */
export function leaderOf(slot) {
  return duties.find((duty) => duty.slot === slot)?.leader;
}

/**
 * @param {number} slot
 * @param {Status} status
 * @returns {[label: string, classes: string]}
 */
function outcome(slot, status) {
  const handoffs = status.events.filter((event) => event.event === "handoff");
  const [own, next] = [handoffs.find((event) => event.slot === slot), handoffs.find((event) => event.slot > slot)];
  if (slot > status.slot) return ["upcoming", ""];
  if (slot === status.slot && hasStopped(status)) return ["waiting", "stopped bad"];
  if (slot === status.slot) return own?.takeover ? ["takeover", "running warn"] : ["running", "running saved"];
  if (next && slot >= next.slot - next.skipped) return ["skipped", "past bad"];
  if (next?.takeover && slot === next.slot - next.skipped - 1) return ["cut short", "bad"];
  if (own?.takeover) return ["takeover", "warn"];
  return [own ? "handed over" : "past", "past"];
}

/** @param {Status} status */
export function showSchedule(status) {
  const shown = duties.filter(({ slot }) => slot >= status.slot - BEHIND && slot <= status.slot + AHEAD);
  for (const [slot, card] of cards) {
    if (shown.some((duty) => duty.slot === slot)) continue;
    card.remove();
    cards.delete(slot);
  }
  const most = Math.max(0, ...shown.map(({ witnesses }) => witnesses.length));
  byId("schedule").style.setProperty("--witnesses", String(most));
  const silent = new Set(status.peers.filter(isSilent).map(({ name }) => name));
  for (const { slot, leader, witnesses } of shown) {
    const card = cards.get(slot) ?? byId("schedule").appendChild(el("div", ""));
    const [label, classes] = outcome(slot, status);
    const mark = (/** @type {string} */ name) =>
      name === status.name ? "own" : slot >= status.slot && silent.has(name) ? "down" : "";
    cards.set(slot, card);
    card.className = `slot ${classes}`;
    card.style.setProperty("--place", String(slot - status.slot));
    fill(card, [
      el("small", "", `slot ${count(slot)}`),
      el("b", mark(leader), leader),
      el("ul", "", ...witnesses.map((name) => el("li", mark(name), name))),
      el("span", "pill", label),
    ]);
  }
}
