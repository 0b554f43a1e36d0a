/** What the plots show, sampled while the page is open. Times are `performance.now()`; NaN is a gap. */
/** @import { Lengths } from "./api.js" */

/** @typedef {{ ms: number, count: number }} Bucket how many took at most that long */

export const WINDOW_MS = 120_000;

/** @type {(Lengths & { at: number, rate: number, ages: number[] })[]} */
export const lengths = [];
/** @type {{ at: number, trip: Bucket[], queue: Bucket[], median: number, p99: number, queued: number }[]} */
export const stages = [];
export let areStagesHidden = false;
/** @type {{ at: number }[]} */
export const takeovers = [];

/**
 * @template {{ at: number }} T
 * @param {T[]} samples
 * @param {T} sample
 */
function add(samples, sample) {
  samples.push(sample);
  samples.splice(
    0,
    samples.findIndex(({ at }) => at >= sample.at - WINDOW_MS),
  );
}

export function markTakeover() {
  add(takeovers, { at: performance.now() });
}

/** @param {Lengths} now */
export function recordLengths({ saved, final, settled }) {
  const at = performance.now();
  const before = lengths.findLast((sample) => sample.at <= at - 900);
  const rate = before ? (1000 * Math.max(0, saved - before.saved)) / (at - before.at) : NaN;
  const ages = [final, settled].map((length) => {
    const place = lengths.findIndex((sample) => sample.saved > length);
    // An entry that was saved before the first sample has no known age.
    return place === 0 ? NaN : at - (lengths[place]?.at ?? at);
  });
  add(lengths, { at, saved, final, settled, rate, ages });
}

/**
 * @param {string} metrics in Prometheus's text format
 * @param {string} stage
 * @returns {Bucket[]}
 */
function histogram(metrics, stage) {
  const lines = metrics.matchAll(
    new RegExp(`^tidewater_stage_seconds_bucket\\{stage="${stage}",le="(.*)"\\} (.*)$`, "gm"),
  );
  return [...lines].map(([, edge, count]) => ({
    ms: edge === "+Inf" ? Infinity : 1000 * Number(edge),
    count: Number(count),
  }));
}

/**
 * A quantile of what was counted between two readings, interpolated within its bucket.
 * @param {number} share
 * @param {Bucket[]} now
 * @param {Bucket[] | undefined} before
 */
function quantile(share, now, before) {
  const added = now.map(({ ms, count }, place) => ({ ms, count: count - (before?.[place]?.count ?? 0) }));
  const rank = share * (added.at(-1)?.count ?? 0);
  const place = added.findIndex(({ count }) => count >= rank);
  const [low, high] = [added[place - 1] ?? { ms: 0, count: 0 }, added[place]];
  if (!before || !high || rank <= 0) return NaN;
  return high.ms === Infinity ? low.ms : low.ms + ((high.ms - low.ms) * (rank - low.count)) / (high.count - low.count);
}

/** @param {string | undefined} metrics */
export function recordStages(metrics) {
  areStagesHidden = metrics === undefined;
  if (metrics === undefined) return;
  const [trip, queue, last] = [histogram(metrics, "trip"), histogram(metrics, "queue"), stages.at(-1)];
  const [median, p99] = [quantile(0.5, trip, last?.trip), quantile(0.99, trip, last?.trip)];
  add(stages, { at: performance.now(), trip, queue, median, p99, queued: quantile(0.99, queue, last?.queue) });
}
