/** Which transactions are worth ordering: those that the exchange would carry out now, or once their predecessors have run. */

import { type Command, parseCommand } from "./command.js";
import type { Exchange } from "./exchange.js";

const MAX_ADMITTED = 50_000;
const MAX_EXECUTED = 250_000;
/** How many commands and changed rows one batch may rehearse, since a gateway waits only 250 ms for its verdicts. */
const MAX_STEPS = 20_000;

/** A transaction, as a gateway shows it. */
export interface Shown {
  id: string;
  sender: string;
  after?: string | undefined;
  payload: string;
}

type Step = Omit<Shown, "payload"> & { command: Command | undefined };
/** Short ids in the log's order, each with its step if it was admitted here. */
type Executed = Map<string, Step | undefined>;
const executedOf = (shortIds: string[]): Executed => new Map(shortIds.map((id) => [id, undefined]));
const short = (id: string) => id.slice(-24);

export class Judge {
  /** What it has admitted and the exchange has not run, by id and oldest first. */
  readonly #admitted = new Map<string | undefined, Step>();
  /** What it has run lately, and before that. A repeat of one of these will not run again. */
  #executed: [Executed, Executed];
  #stepsLeft = 0;

  constructor(
    private readonly exchange: Exchange,
    executed: string[] = [],
  ) {
    this.#executed = [executedOf([]), executedOf(executed)];
  }

  /** For the judge of a copy that resumes before the last `count` entries. */
  executedBefore(count: number): string[] {
    const [latest, older] = this.#executed;
    return [...older.keys()].concat([...latest.keys()]).slice(0, Math.max(0, older.size + latest.size - count));
  }

  noteExecuted(entries: { id: string }[]) {
    for (const { id } of entries) {
      const latest = this.#executed[0].set(short(id), this.#admitted.get(id));
      if (latest.size >= MAX_EXECUTED) this.#executed = [executedOf([]), latest];
      this.#admitted.delete(id);
    }
  }

  /** A rewind has taken the last `count` entries back, and their gateways have them ordered again. */
  noteUndone(count: number) {
    for (const executed of this.#executed) {
      for (const [id, step] of [...executed].reverse()) {
        if (count-- <= 0) return;
        executed.delete(id);
        if (step) this.#admitted.set(step.id, step);
      }
    }
  }

  verdicts(transactions: Shown[]): (true | string)[] {
    this.#stepsLeft = MAX_STEPS;
    const verdicts = transactions.map(({ id, sender, after, payload }) => {
      const step = { id, sender, after, command: parseCommand(Buffer.from(payload, "hex")) };
      const objection = this.#objection(step);
      if (!objection && !this.#executed.some((ids) => ids.has(short(id)))) this.#admitted.set(id, step);
      return objection ?? true;
    });
    for (const id of this.#admitted.keys()) {
      if (this.#admitted.size <= MAX_ADMITTED) break;
      this.#admitted.delete(id);
    }
    return verdicts;
  }

  #objection({ sender, after, command }: Step): string | undefined {
    const [objection, predecessor] = [this.exchange.objection(sender, command), this.#admitted.get(after)];
    if (!objection || !command || !predecessor) return objection;
    const rehearsed = this.#rehearse(predecessor);
    if (rehearsed) return rehearsed.objection(sender, command);
    // It cannot tell, so it goes by the sender's last command.
    return predecessor.sender === sender ? undefined : objection;
  }

  /** An overlay on which `last` has run, behind those of its ancestors that had not. None if that takes too many steps. */
  #rehearse(last: Step): Exchange | undefined {
    const ancestors = new Array<Step>();
    for (let step: Step | undefined = last; step; step = this.#admitted.get(step.after)) {
      if (--this.#stepsLeft < 0) return undefined;
      ancestors.push(step);
    }
    const overlay = this.exchange.overlay();
    for (const { id, sender, command } of ancestors.reverse()) {
      // An order that is open has run, even if that was too long ago to be remembered.
      if (!overlay.book.get(id)) overlay.execute(id, sender, command);
      this.#stepsLeft -= overlay.journal.splice(0).length;
      if (this.#stepsLeft < 0) return undefined;
    }
    return overlay;
  }
}
