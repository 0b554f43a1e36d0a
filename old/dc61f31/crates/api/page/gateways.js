/** Who is down or slow, and how this gateway itself stands. */
/** @import { Peer, Status } from "./api.js" */

import { byId, count, duration, el, fill, terms } from "./dom.js";

/** A running chain's log grows several times a second, even with no users. */
const STOPPED_AFTER_MS = 2000;
/** From these on, the node's log calls a link lossy or slow. */
const POOR_LOSS = 0.1;
const POOR_ROUND_TRIP_MS = 200;

/** @type {Record<Peer["state"], [label: string, tone: string]>} */
const STATES = {
  up: ["up", "saved"],
  declining: ["declines to lead", "warn"],
  unfit: ["not ready", "warn"],
  lost_disk: ["lost its disk", "bad"],
  down: ["down", "bad"],
  unheard: ["never heard", "bad"],
};

/** @param {Status} status */
export function hasStopped({ idle_ms }) {
  return idle_ms >= STOPPED_AFTER_MS;
}

/** @param {Peer} peer */
export function isSilent({ state }) {
  return state === "down" || state === "unheard";
}

/**
 * @param {Peer} peer
 * @returns {[label: string, tone: string]}
 */
function judge({ state, loss, round_trip_ms }) {
  if (state === "up" && (loss ?? 0) >= POOR_LOSS) return ["lossy", "warn"];
  if (state === "up" && (round_trip_ms ?? 0) >= POOR_ROUND_TRIP_MS) return ["slow", "warn"];
  return STATES[state];
}

/** @param {Peer} peer */
function card(peer) {
  const { name, zone, silent_ms, round_trip_ms, loss } = peer;
  const [label, tone] = judge(peer);
  const heard = `${isSilent(peer) ? "silent for" : "heard within"} ${count(Math.ceil(silent_ms / 1000))} s`;
  const link =
    round_trip_ms === null || loss === null
      ? "no link"
      : `${duration(round_trip_ms)}, ${(100 * loss).toFixed(1)}% lost`;
  return el(
    "li",
    `peer ${tone}`,
    el("b", "", name),
    el("span", "pill", peer.missing ? "waited for" : label),
    el("small", "", `${zone} · ${heard}`),
    el("small", "", link),
  );
}

/** @param {Status} status */
function showWaiting(status) {
  const { role, idle_ms, waiting_for, peers } = status;
  const missing = peers.filter((peer) => peer.missing);
  const sentences = [];
  if (hasStopped(status)) sentences.push(`This node has not seen the log grow for ${count(idle_ms / 1000)} s.`);
  if (waiting_for) sentences.push(`The chain waits for ${waiting_for}.`);
  if (missing.length > 0) sentences.push(`Missing: ${missing.map(({ name }) => name).join(", ")}.`);
  if (role === "follower") sentences.push("A gateway's page shows who is missing.");
  const banner = byId("waiting");
  banner.hidden = !hasStopped(status) && missing.length === 0;
  fill(banner, [el("p", "", sentences.join(" "))]);
}

/** @param {Status} status */
function showOwn({ registration, declines, lost_turn }) {
  const lostAt = new Date(lost_turn?.unix_ms ?? 0).toLocaleTimeString("en-GB");
  fill(
    byId("own"),
    terms([
      ["Standing", registration?.standing ?? "not seen on the ledger yet"],
      ["Stake", registration ? count(registration.stake) : "–"],
      ["Stake held by", registration ? (registration.owner ? "an owner's key" : "this node's key") : "–"],
      ["Leading", declines ? `declines, since ${declines}` : "willing"],
      ["Last lost turn", lost_turn ? `slot ${count(lost_turn.slot)} at ${lostAt}: ${lost_turn.reason}` : "none"],
    ]),
  );
}

/** @param {Status} status */
export function showGateways(status) {
  showWaiting(status);
  byId("gateways").hidden = status.role !== "gateway";
  showOwn(status);
  const rank = (/** @type {Peer} */ peer) => (peer.missing ? 0 : ["bad", "warn", "saved"].indexOf(judge(peer)[1]) + 1);
  fill(byId("peers"), [...status.peers].sort((a, b) => rank(a) - rank(b)).map(card));
}
