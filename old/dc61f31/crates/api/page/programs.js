/** Who runs what, and where a change of the rules stands. */
/** @import { Rules } from "./api.js" */

import { byId, count, counted, fill, terms } from "./dom.js";

/** @param {Rules} rules */
export function showPrograms({ version, program, next_version, next_slot, ordered, not_ready, programs }) {
  /** @type {[string, string][]} */
  const facts = [["Rules", `version ${count(version)}`]];
  if (ordered) facts.push(["Ordered", ordered.rules > version ? `version ${count(ordered.rules)}` : "other settings"]);
  if (next_version) facts.push(["Published", `version ${count(next_version)}, from slot ${count(next_slot ?? 0)}`]);
  if (Math.max(version, next_version ?? 0, ordered?.rules ?? 0) > program)
    facts.push(["This node", `needs an upgrade: it runs rules up to ${count(program)}`]);
  if (not_ready.length > 0) facts.push(["Not ready", not_ready.join(", ")]);
  for (const { release, rules, nodes } of programs) {
    const name = release ? `${release}, rules up to ${count(rules)}` : "Not heard from";
    facts.push([name, `${counted(nodes.length, "node")}: ${nodes.join(", ")}`]);
  }
  byId("upgrades").hidden = false;
  fill(byId("programs"), terms(facts));
}
