/** The header, the tiles and the plots. */
/** @import { Ledger, ReplicaStatus, Status } from "./api.js" */
/** @import { Series } from "./plot.js" */

import { byId, compact, count, duration, el, fill } from "./dom.js";
import { areStagesHidden, lengths, stages } from "./history.js";
import { plot } from "./plot.js";

/**
 * @param {string} text
 * @param {string} tone
 */
export function showHealth(text, tone) {
  const pill = byId("health");
  if (pill.textContent !== text) Object.assign(pill, { textContent: text, className: `pill ${tone}` });
  document.body.classList.toggle("stale", tone === "bad");
}

/** @param {Status | ReplicaStatus} status */
export function showIdentity(status) {
  const details = status.role === "ledger" ? ["ledger replica"] : [status.role, `chain ${status.chain.slice(0, 8)}`];
  byId("identity").textContent = [status.name, ...details, `v${status.version}`].join(" · ");
  document.title = `${status.name} · Tidewater`;
  if (status.waiting_for) showHealth(status.role === "ledger" ? `waiting: ${status.waiting_for}` : "waiting", "warn");
  else showHealth(status.ready ? "ready" : "not ready", status.ready ? "saved" : "warn");
}

/** @param {[name: string, value: string, note: string, tone?: string][]} tiles */
function showTiles(tiles) {
  const cards = tiles.map(([name, value, note, tone = ""]) =>
    el("div", `card tile ${tone}`, el("span", "dim", name), el("b", "", value), el("small", "", note)),
  );
  fill(byId("tiles"), cards);
}

/** @param {ReplicaStatus} status */
export function showReplica({ height, settled, leader_name, term }) {
  showTiles([
    ["Ledger block", count(height), "for the log, open a gateway or a follower"],
    ["Settled", count(settled), "entries on the ledger", "settled"],
    ["Leading replica", leader_name ?? "none", `in term ${count(term)}`],
  ]);
}

/**
 * @param {Status} status
 * @param {Ledger | undefined} ledger
 */
export function showProgress({ slot, leader, saved, final, settled, lag }, ledger) {
  const [rate, block] = [lengths.at(-1)?.rate ?? NaN, ledger?.block.value];
  const age = Math.max(0, Date.now() - (block?.time_ms ?? 0)) / 1000;
  showTiles([
    ["Slot", count(slot), `led by ${leader ?? "nobody"}`],
    ["Throughput", Number.isNaN(rate) ? "–" : count(rate), "transactions a second"],
    ["Saved", count(saved), lag > 0 ? `${count(lag)} more to fetch` : "on witnesses' disks", "saved"],
    ["Final", count(final), `${count(saved - final)} behind saved`, "final"],
    ["Settled", count(settled), `${count(final - settled)} behind final`, "settled"],
    ["Ledger block", block ? count(block.height) : "–", block ? `${count(age)} s ago` : "none seen yet"],
  ]);
}

/**
 * @template {{ at: number }} T
 * @param {string} name
 * @param {string} tone
 * @param {T[]} samples
 * @param {(sample: T) => number | undefined} read
 * @returns {Series}
 */
function series(name, tone, samples, read) {
  /** @type {Series["points"]} */
  const points = samples.map((sample) => [sample.at, read(sample) ?? NaN]);
  return { name, tone, points, value: points.at(-1)?.[1] ?? NaN };
}

/** @param {Status["role"]} role */
function whyNoTimes(role) {
  if (role !== "gateway") return "A follower takes no transactions.";
  if (areStagesHidden) return "Only the node's monitors may read these times.";
  return stages.length > 1 ? "Nothing has been sent through this gateway." : "";
}

/** @param {Status} status */
export function showPlots({ role }) {
  plot(byId("throughput"), [series("saved", "saved", lengths, ({ rate }) => rate)], compact);

  const times = [
    series("p99", "final", stages, ({ p99 }) => p99),
    series("median", "saved", stages, ({ median }) => median),
    series("queue p99", "settled", stages, ({ queued }) => queued),
  ];
  plot(byId("latency"), times, duration, whyNoTimes(role));

  const waits = ["final", "settled"].map((level, place) =>
    series(`not ${level}`, level, lengths, ({ ages }) => ages[place]),
  );
  plot(byId("ages"), waits, duration);
}
