import { check, NoAnswerError, NodeError } from "./errors.js";
import type { Block } from "./formats.js";
import { type Nodes, type Patience, shared } from "./nodes.js";
import type { Peer } from "./peer.js";

/** The latest block is at most one block time old. This is room for its signing, and for the clocks. */
export const LATENESS_MS = 5000;

export interface AsOf {
  height: number;
  /** By this machine's clock a later block should exist, and no node shows one. */
  stale: boolean;
}

/** No proof can show that a block is the latest, so an old one is held against the other nodes and earlier answers. */
export class Recency {
  #height = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly genesis: { time_ms: number; block_ms: number },
  ) {}

  /**
   * The first answer whose block is not stale, or else the newest of all, with how many nodes gave one and its block.
   * Given `others`, it asks those in place of the client's nodes, and only until two have answered.
   */
  async ask<T>(
    patience: Patience,
    attempt: (peer: Peer) => Promise<[Block, T]>,
    others?: Nodes,
  ): Promise<{ answer: T & AsOf; answers: number; block: Block }> {
    const [seen, left, answers] = [this.#height, shared(patience), [] as { answer: T & AsOf; block: Block }[]];
    const collect = async (peer: Peer) => {
      const [block, value] = await attempt(peer);
      const { height, time_ms } = block;
      check(height >= seen, "it shows an older block than one seen before");
      const staleAtMs = Math.max(time_ms, this.genesis.time_ms) + this.genesis.block_ms + LATENESS_MS;
      const answer = { ...value, height, stale: Date.now() > staleAtMs };
      answers.push({ answer, block });
      return answer;
    };
    await (others ?? this.nodes)
      .ask({ ...patience, once: true }, async (peer) => {
        const { stale } = await collect(peer);
        if (stale && !(others && answers.length >= 2)) throw new NodeError("its block is old", "stale", null);
      })
      .catch(async (error: unknown) => {
        if (!(error instanceof NoAnswerError) || (answers.length === 0 && (others || left().timeoutMs < 1)))
          throw error;
        if (answers.length === 0) await this.nodes.ask(left(), collect);
      });
    const newest = answers.reduce((best, other) => (other.answer.height > best.answer.height ? other : best));
    this.#height = Math.max(this.#height, newest.answer.height);
    return { ...newest, answers: answers.length };
  }
}
