/** @import { Ledger, Status } from "./api.js" */

import { showEvents, showLatest, showSlashings } from "./activity.js";
import { byId } from "./dom.js";
import { showGateways } from "./gateways.js";
import { markTakeover, recordLengths, recordStages } from "./history.js";
import { call, metrics, repeat } from "./node.js";
import { showHealth, showIdentity, showPlots, showProgress, showReplica } from "./overview.js";
import { showPrograms } from "./programs.js";
import { learnSchedule, showSchedule } from "./schedule.js";
import { startSearch } from "./trace.js";

/** @type {{ status: Status, ledger?: Ledger } | undefined} */
let view;

/** @param {Status} status */
function start(status) {
  /** @type {NonNullable<typeof view>} */
  const seen = { status };
  byId("log").hidden = false;
  startSearch();
  void repeat(500, () => learnSchedule(seen.status));
  void repeat(1000, () => showLatest(seen.status));
  void repeat(2000, async () => {
    seen.ledger = await call("tw_ledger");
  });
  if (status.role === "gateway") void repeat(1000, async () => recordStages(await metrics()));
  return seen;
}

/** @param {Status} status */
function lastTakeover({ events }) {
  return Math.max(0, ...events.map((event) => (event.event === "handoff" && event.takeover ? event.slot : 0)));
}

async function poll() {
  const status = await call("tw_status");
  showIdentity(status);
  showPrograms(status.rules);
  if (status.role === "ledger") return showReplica(status);
  view ??= start(status);
  const before = view.status;
  if (status.chain !== before.chain) return location.reload();
  if (lastTakeover(status) > lastTakeover(before)) markTakeover();
  view.status = status;
  recordLengths(status);
  showProgress(status, view.ledger);
  showSchedule(status);
  showGateways(status);
  showPlots(status);
  showEvents(status, view.ledger);
  showSlashings(status, view.ledger);
}

void repeat(250, poll, (error) => {
  console.debug(error);
  showHealth("no answer", "bad");
});
