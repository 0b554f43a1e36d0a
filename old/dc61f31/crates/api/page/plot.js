import { el } from "./dom.js";
import { lengths, takeovers, WINDOW_MS } from "./history.js";

const [HEIGHT, LEFT, TOP, BOTTOM] = [150, 48, 8, 130];

/** @typedef {{ name: string, tone: string, value: number, points: [at: number, value: number][] }} Series */

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {number} highest */
function roundUp(highest) {
  const unit = 10 ** Math.floor(Math.log10(highest));
  return unit * ([1, 1.2, 1.6, 2, 3, 4, 6, 8].find((step) => step * unit >= highest) ?? 10);
}

/** @param {Series["points"]} points */
function unbroken(points) {
  /** @type {Series["points"][]} */
  const runs = [[]];
  for (const point of points) {
    if (Number.isNaN(point[1])) runs.push([]);
    else runs.at(-1)?.push(point);
  }
  return runs.filter((run) => run.length > 0);
}

/**
 * Draws the last minutes of each series, with the takeovers marked.
 * @param {HTMLElement} into
 * @param {Series[]} all
 * @param {(value: number) => string} format
 * @param {string} note for when there is nothing to draw
 */
export function plot(into, all, format, note = "") {
  const [now, width] = [performance.now(), into.clientWidth];
  const span = Math.min(WINDOW_MS, 30_000 * Math.max(1, Math.ceil((now - (lengths[0]?.at ?? now)) / 30_000)));
  const values = all.flatMap(({ points }) => points.map(([, value]) => value)).filter(Number.isFinite);
  const ceiling = roundUp(Math.max(2, ...values));
  const x = (/** @type {number} */ at) => (width - ((now - at) / span) * (width - LEFT)).toFixed(1);
  const y = (/** @type {number} */ value) => (BOTTOM - (value / ceiling) * (BOTTOM - TOP)).toFixed(1);

  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(value)}H${width}` }),
    svg("text", { x: LEFT - 7, y: y(value), dy: 4, "text-anchor": "end" }, values.length > 0 ? format(value) : ""),
  ]);
  const curves = all.flatMap(({ tone, points }) =>
    unbroken(points.filter(([at]) => at >= now - span)).flatMap((run) => {
      const line = `M${run.map(([at, value]) => `${x(at)} ${y(value)}`).join("L")}h-1`;
      return [
        svg("path", { class: `area ${tone}`, d: `${line}V${BOTTOM}H${x(run[0]?.[0] ?? now)}Z` }),
        svg("path", { class: `curve ${tone}`, d: line }),
      ];
    }),
  );
  const marks = takeovers
    .filter(({ at }) => at >= now - span)
    .map(({ at }) => svg("path", { class: "mark", d: `M${x(at)} ${TOP}V${BOTTOM}` }));
  const labels = [
    svg("text", { x: LEFT, y: HEIGHT - 4 }, `${span / 1000} s ago`),
    svg("text", { x: width, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
    svg("text", { x: (LEFT + width) / 2, y: 44, "text-anchor": "middle" }, values.length > 0 ? "" : note),
  ];
  const legend = all.map(({ name, tone, value }) =>
    el("li", tone, Number.isNaN(value) ? name : `${name} ${format(value)}`),
  );
  if (marks.length > 0) legend.push(el("li", "warn", "takeover"));
  into.replaceChildren(
    svg("svg", { "aria-hidden": "true" }, ...grid, ...curves, ...marks, ...labels),
    el("ul", "legend", ...legend),
  );
}
