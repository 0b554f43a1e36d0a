/**
 * Which gateway a client uses, and when it sends the same bytes through a second one. `crates/client/src/ranking.rs` is its
 * twin, and has the reasons for each figure. Times are in milliseconds.
 */

const [STEP, QUANTILE, LEAST_DELAY_MS] = [0.08, 0.25, 5];
const BUDGET = { share: 0.1, spare: 3, memoryMs: 2000 };
const DOUBT = { most: 2.5, forgiving: 0.97 };
const REST_MS = { first: 4000, longest: 60_000 };
const STAND_INS = 3;

class Standing {
  doubt = 0;
  countedAt = { inTime: -Infinity, late: -Infinity };
  restMs = 0;
  restsUntil = -Infinity;
}

export class Ranking {
  /** In the order of preference. */
  readonly #gateways: Map<string, Standing>;
  #usual?: { ms: number; at: number };
  #budget = { left: BUDGET.spare, at: 0 };
  #hedges = 0;

  constructor(urls: readonly string[]) {
    this.#gateways = new Map(urls.map((url) => [url, new Standing()]));
  }

  /** How long a send waits before it is hedged. Undefined until one has been answered. */
  get delayMs(): number | undefined {
    return this.#usual && Math.max(LEAST_DELAY_MS, 2 * this.#usual.ms);
  }

  #standing(url: string): Standing {
    return this.#gateways.get(url) ?? new Standing();
  }

  *#awake(now: number): Generator<string, undefined> {
    for (const url of this.#gateways.keys()) if (!this.rests(now, url)) yield url;
  }

  rests(now: number, url: string): boolean {
    return this.#standing(url).restsUntil > now;
  }

  /** Undefined if all have been left lately. */
  best(now: number): string | undefined {
    return this.#awake(now).next().value;
  }

  noteSend(now: number) {
    this.earn(now, BUDGET.share);
  }

  earn(now: number, offers: number) {
    this.#fadeBudget(now);
    this.#budget.left += offers;
  }

  /** Pays for one second offer, unless the budget is spent. */
  spend(now: number): boolean {
    this.#fadeBudget(now);
    const canPay = this.#budget.left >= 1;
    if (canPay) this.#budget.left--;
    return canPay;
  }

  #fadeBudget(now: number) {
    const { left, at } = this.#budget;
    this.#budget = { left: BUDGET.spare + (left - BUDGET.spare) * Math.exp((at - now) / BUDGET.memoryMs), at: now };
  }

  /** Where to hedge a send that is late at `first`, if the budget allows. A lone gateway is its own stand-in. */
  hedge(now: number, first: string): string | undefined {
    this.#fadeBudget(now);
    if (this.#budget.left < 1) return undefined;
    const others = [...this.#awake(now)].filter((url) => url !== first).slice(0, STAND_INS);
    const second = this.#gateways.size === 1 ? first : others[this.#hedges++ % others.length];
    return second && this.spend(now) ? second : undefined;
  }

  /** A send through `first` has been saved. Returns whether that gateway is now to be left. */
  noteAnswer(now: number, first: string, waitMs: number, byHedge: boolean): boolean {
    const usual = (this.#usual ??= { ms: waitMs, at: now });
    if (now >= usual.at + usual.ms)
      [usual.ms, usual.at] = [usual.ms * (1 + STEP * (waitMs < usual.ms ? QUANTILE - 1 : QUANTILE)), now];
    if (this.#gateways.size === 1) return byHedge;
    const [gateway, kind] = [this.#standing(first), byHedge ? ("late" as const) : ("inTime" as const)];
    if (gateway.restsUntil > now || now < gateway.countedAt[kind] + usual.ms) return false;
    gateway.countedAt[kind] = now;
    gateway.doubt = byHedge ? gateway.doubt + 1 : gateway.doubt * DOUBT.forgiving;
    return gateway.doubt >= DOUBT.most;
  }

  /** Avoids a gateway that has failed or is slow. */
  leave(now: number, url: string) {
    const gateway = this.#standing(url);
    if (this.#gateways.size === 1 || gateway.restsUntil > now) return;
    const hasServedLong = now - gateway.restsUntil > gateway.restMs;
    gateway.restMs = hasServedLong ? REST_MS.first : Math.min(4 * gateway.restMs, REST_MS.longest);
    [gateway.restsUntil, gateway.doubt] = [now + gateway.restMs, DOUBT.most - 0.5];
  }

  restore(url: string) {
    this.#gateways.set(url, new Standing());
  }
}
