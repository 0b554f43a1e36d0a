import type { Entry, Update } from "@tidewater/client";

import { emptyState, execute, type State } from "./exchange.js";

/** Executes entries as soon as they are saved, and keeps a second state at the final log to go back to. */
export class Replica {
  state: State;
  /** How many entries `state` has executed. */
  length = 0;
  readonly #final: State;
  #open: Entry[] = [];

  constructor(issuer: string) {
    this.state = emptyState(issuer);
    this.#final = emptyState(issuer);
  }

  apply(update: Update) {
    if (update.kind === "rewind") {
      this.#open = this.#open.filter(({ index }) => index < update.index);
      this.state = structuredClone(this.#final);
      for (const entry of this.#open) execute(this.state, entry);
      this.length = update.index;
      return;
    }
    for (const entry of update.entries) execute(this.state, entry);
    this.length += update.entries.length;
    const open = this.#open.concat(update.entries);
    for (const entry of open) if (entry.index < update.final) execute(this.#final, entry);
    this.#open = open.filter(({ index }) => index >= update.final);
  }
}
