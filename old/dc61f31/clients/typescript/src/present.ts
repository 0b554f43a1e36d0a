import { bytesToHex } from "@noble/hashes/utils.js";

import { withoutPassword } from "./address.js";
import type { Clock } from "./clock.js";
import { Key } from "./crypto.js";
import { check, NoAnswerError, NodeError } from "./errors.js";
import { type Block, Evidence } from "./formats.js";
import { reaches } from "./fragment.js";
import { Nodes, type Patience, shared } from "./nodes.js";
import type { Peer } from "./peer.js";
import { preconfirmation } from "./preconfirmation.js";
import { LATENESS_MS } from "./recency.js";
import { SLOT_MS, slotAt } from "./schedule.js";
import { promptly } from "./time.js";
import { signTransaction } from "./transaction.js";
import type { Verifier } from "./verifier.js";

/** How long one proof serves. */
const FRESH_MS = 60_000;

/**
 * Tells a fast clock here from a node that replays the past, whose answers are alike. No node can have a new transaction
 * saved in a slot that is over, so an empty one from a new key shows where the chain is.
 */
export class Present {
  #proved?: { slot: number; at: number };
  #proving?: Promise<number | undefined>;

  constructor(
    private readonly nodes: Nodes,
    private readonly clock: Clock,
    private readonly verifier: Verifier,
  ) {}

  /** Whether the running slot shows that no later block is due. False if no node proves a running slot. */
  async isNear(block: Block, patience: Patience): Promise<boolean> {
    const { genesis } = this.verifier;
    const lateMs = genesis.block_ms + LATENESS_MS;
    // A chain can run ahead of the ledger's time, and then only the block's own tip is a measure.
    const last = Math.max(slotAt(genesis, block.time_ms + lateMs), block.tip.position.slot + lateMs / SLOT_MS);
    const age = Date.now() - (this.#proved?.at ?? -Infinity);
    if (this.#proved && age >= 0 && age < FRESH_MS && this.#proved.slot + age / SLOT_MS <= last) return true;
    // Calls that come meanwhile share it, so it heeds no caller's signal.
    this.#proving ??= this.#prove(block, { ...patience, signal: undefined }).finally(() => (this.#proving = undefined));
    const { timeoutMs, signal = new AbortController().signal } = patience;
    const slot = await promptly(this.#proving, timeoutMs, signal).catch(() => undefined);
    signal.throwIfAborted();
    return slot !== undefined && slot <= last;
  }

  async #prove(block: Block, patience: Patience): Promise<number | undefined> {
    const at = Date.now();
    const slot = await this.#runningSlot(block, shared(patience)).catch(() => undefined);
    this.#proved = slot === undefined ? undefined : { slot, at };
    return slot;
  }

  async #runningSlot(block: Block, left: () => Patience): Promise<number> {
    const expiry = await this.clock.expiry(left());
    const probe = signTransaction(this.verifier.chain, Key.generate(), 0n, expiry, new Uint8Array());
    const save = async (peer: Peer) => {
      const evidence = await peer.call("tw_submit", { transaction: bytesToHex(probe.bytes) }, Evidence);
      const { level, slot } = await peer.verify((verifier) => preconfirmation(verifier, evidence, probe));
      check(reaches(level, "saved"), "the promise's level is too low");
      return slot;
    };
    return this.nodes.ask(left(), save).catch(async (error: unknown) => {
      const failure = error instanceof NoAnswerError && error.failures.get(withoutPassword(this.nodes.first));
      if (!(failure instanceof NodeError && failure.reason === "not_a_gateway")) throw error;
      return (await this.gateways(block, left())).ask({ ...left(), once: true }, save);
    });
  }

  /** Those that the signed schedule names for the block's time. */
  async gateways({ tip }: Block, patience: Patience): Promise<Nodes> {
    const { members } = await this.nodes.ask(patience, (peer) =>
      peer.verify((verifier) => verifier.epoch(tip.position.slot)),
    );
    return Nodes.ofGateways(members, this.verifier);
  }
}
