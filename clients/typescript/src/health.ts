/** What one gateway's answers show. `crates/client/src/retry/health.rs` is its twin, and has the reasons for each figure. */

import { SLOW_LINE_BYTES_PER_MS } from "./peer.js";
import type { Offer } from "./retry.js";

const [PROBE_MS, MOST_PATIENCE, SILENT_SHARE, SILENT_WAITS] = [500, 4, 4, 4];

const uploadMs = ({ bytes }: Offer): number => (2 * bytes) / SLOW_LINE_BYTES_PER_MS;

export class Health {
  /** Since its last answer. `isFirst` says that nothing but a silence speaks against it. */
  failure?: { at: number; isSilence: boolean; isFirst: boolean };
  usualMs?: number;
  #servedUntil = -Infinity;
  #heardAt = -Infinity;
  #lastAnswered = -Infinity;
  #lastPrompt = -Infinity;
  #nextProbe = -Infinity;

  /** When an offer's turn begins, and how long it lasts. The time behind the client's own earlier offers does not count. */
  turn(offer: Offer, patienceMs: number): [number, number] {
    const since = this.hasPassedOver(offer) ? offer.at : Math.max(offer.at, this.#servedUntil);
    return [since, Math.min(Math.max(2 * (this.usualMs ?? 0), patienceMs), MOST_PATIENCE * patienceMs)];
  }

  /** When it will have been silent for too long, if it answers nothing more. */
  silentAt(offer: Offer, patienceMs: number, usualMs: number): number {
    const silenceMs = Math.max(patienceMs / SILENT_SHARE, SILENT_WAITS * usualMs) + uploadMs(offer);
    return this.hasPassedOver(offer) ? Infinity : Math.max(offer.at, this.#heardAt) + silenceMs;
  }

  hasPassedOver(offer: Offer): boolean {
    return this.#lastAnswered > offer.at;
  }

  hasBeenPromptSince(time: number): boolean {
    return !this.failure && this.#lastPrompt > time;
  }

  mayProbe(now: number): boolean {
    return now >= this.#nextProbe;
  }

  /** Takes the next probe, if that is due. */
  probe(now: number): boolean {
    const isDue = this.mayProbe(now);
    if (isDue) this.#nextProbe = now + PROBE_MS;
    return isDue;
  }

  noteRefusal(now: number, offer: Offer) {
    this.#servedUntil = Math.min(now, Math.max(this.#servedUntil, offer.at) + uploadMs(offer));
    this.#heardAt = now;
    this.#lastAnswered = Math.max(this.#lastAnswered, offer.at);
    this.failure = undefined;
  }

  /** Returns whether it was left only for a silence that has now ended. */
  notePromise(now: number, offer: Offer, patienceMs: number): boolean {
    const [waitMs, isCleared] = [now - offer.at, this.failure?.isFirst ?? false];
    this.noteRefusal(now, offer);
    this.usualMs = (7 * (this.usualMs ?? waitMs) + waitMs) / 8;
    if (waitMs < patienceMs) this.#lastPrompt = Math.max(this.#lastPrompt, offer.at);
    return isCleared;
  }
}
