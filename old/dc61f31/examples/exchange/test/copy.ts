import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

import { until } from "@tidewater/testing";

export interface Block {
  slot: number;
  time_ms: number;
  entries: number;
  hash: string;
  trades: number;
  ask: number | null;
}

/** One process of the exchange, and the last word that it has printed on each block. */
export class Copy {
  readonly blocks: Block[] = [];
  /** How long after its time each block was first printed. */
  readonly lagsMs: number[] = [];
  rewinds = 0;
  #highest = 0;
  /** The first block of each run. */
  readonly firsts: number[] = [];
  child: ChildProcess;

  constructor(private readonly args: string[]) {
    this.child = this.#start();
    process.once("exit", () => this.child.kill());
  }

  #start(): ChildProcess {
    const [main, run] = [fileURLToPath(new URL("../src/main.js", import.meta.url)), this.firsts.length];
    const child = spawn(process.execPath, [main, ...this.args], { stdio: ["ignore", "pipe", "ignore"] });
    createInterface(child.stdout).on("line", (line) => {
      const block = JSON.parse(line) as Block | { rewind: number };
      if ("rewind" in block) {
        this.rewinds++;
        return;
      }
      this.firsts[run] ??= block.slot;
      this.blocks.length = this.blocks.findLastIndex(({ slot }) => slot < block.slot) + 1;
      this.blocks.push(block);
      if (block.slot > this.#highest) this.lagsMs.push(Date.now() - block.time_ms);
      this.#highest = Math.max(this.#highest, block.slot);
    });
    return child;
  }

  async restart() {
    assert(this.child.kill("SIGKILL"), "the copy has ended by itself");
    await once(this.child, "close");
    this.child = this.#start();
  }

  /** Its blocks up to `slot`, once two more have come, so that those are final as a rule. */
  async through(slot: number): Promise<Block[]> {
    await until("a copy to catch up", () => (this.blocks.at(-2)?.slot ?? 0) > slot, 120_000);
    return this.blocks.filter((block) => block.slot <= slot);
  }
}
