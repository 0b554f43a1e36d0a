/**
 * When a client offers a transaction again, and to which gateway. `crates/client/src/retry.rs` is its twin, and has the
 * reasons for each rule and figure. Nothing here does I/O or reads a clock. Times are in milliseconds.
 */

import { NodeError } from "./errors.js";
import { Health } from "./health.js";
import { Ranking } from "./ranking.js";

const PAUSE_MS = { least: 50, unreachable: 250, longest: 2000, longestFault: 500, longestAsked: 5000 };
const LOOK_MS = { least: 10, longest: 400 };
const [REFUND, OUTAGE_REFUND, SILENT_NEIGHBOURS] = [1.25, 8, 3];
const FAULTS = ["unavailable", "allowance_spent", "not_a_gateway", "method_not_found"];

/** One submission of a transaction to one gateway. */
export interface Offer {
  url: string;
  needsNewConnection: boolean;
  at: number;
  bytes: number;
  /** What the budget earns if it gets a promise or a verdict. */
  refund: number;
}

/** Why an offer has ended with no promise. */
export interface Setback {
  /** No connection could be made; or the gateway is at fault; or any other might say the same. */
  kind: "unreached" | "fault" | "refusal";
  /** What the gateway asks for. Null if it is not to be asked again. */
  pauseMs: number | null;
}

export function setbackOf(error: Error): Setback {
  if (!(error instanceof NodeError)) {
    const isUnreached = "code" in error && ["ECONNREFUSED", "ENOTFOUND"].includes(String(error.code));
    return { kind: isUnreached ? "unreached" : "fault", pauseMs: PAUSE_MS.unreachable };
  }
  const isCutOff = error.reason === "unknown" && Boolean(error.retryAfterMs);
  return { kind: isCutOff || FAULTS.includes(error.reason) ? "fault" : "refusal", pauseMs: error.retryAfterMs };
}

/** The pause after so many earlier setbacks, with jitter. */
export function backOff(askedMs: number, setbacks: number, longestMs = PAUSE_MS.longest): number {
  const asked = Math.min(Math.max(askedMs, PAUSE_MS.least), PAUSE_MS.longestAsked);
  return jittered(Math.max(asked, Math.min(asked * 2 ** setbacks, longestMs)));
}

const jittered = (ms: number): number => ms * (1 + Math.random() / 2);

/** What the policy knows of one send. */
export class Attempts {
  /** The first gateway's comes first. One without a setback has an open offer. */
  readonly dealings = new Map<string, { offers: number; setback?: Setback }>();
  readonly first: Offer;
  /** When the latest offer failed, and when the pause after it ends. */
  pause?: { from: number; until: number };
  setbacks = 0;
  silences = 0;
  hasFreeMove = true;

  constructor(
    /** The last offer that was no hedge. The earlier ones may still be answered. */
    public latest: Offer,
    readonly patienceMs: number,
    readonly isHedged: boolean,
    public hedgeAt: number,
  ) {
    this.first = latest;
    this.note(latest.url, 1);
  }

  note(url: string, offers: number, setback?: Setback) {
    this.dealings.set(url, { offers: this.offersTo(url) + offers, setback });
  }

  offersTo(url: string): number {
    return this.dealings.get(url)?.offers ?? 0;
  }

  get latestSetback(): Setback | undefined {
    return this.pause && this.dealings.get(this.latest.url)?.setback;
  }
}

/** The first of those with the least key. */
function least(urls: readonly string[], keyOf: (url: string) => number[]): string | undefined {
  const order = (one: number[], other: number[]) => one.map((n, at) => n - (other[at] ?? 0)).find(Boolean) ?? 0;
  return urls.reduce((best, url) => (best && order(keyOf(url), keyOf(best)) < 0 ? url : best), urls[0]);
}

/** One client's policy, for all its sends. */
export class Retries {
  readonly #ranking: Ranking;
  readonly #gateways: Map<string, Health>;
  /** Until then the budget is kept for transactions that no gateway holds. */
  #reservedUntil = -Infinity;

  /** In the order of preference. */
  constructor(private readonly urls: readonly string[]) {
    this.#ranking = new Ranking(urls);
    this.#gateways = new Map(urls.map((url) => [url, new Health()]));
  }

  #health(url: string): Health {
    return this.#gateways.get(url) ?? new Health();
  }

  /** The gateway for a send that is not hedged. */
  best(now: number): string {
    return this.urls.find((url) => this.isSound(now, url)) ?? least(this.urls, (url) => this.#rank(now, url)) ?? "";
  }

  isSound(now: number, url: string): boolean {
    return !this.#health(url).failure && !this.#ranking.rests(now, url);
  }

  #rank(now: number, url: string): number[] {
    return [this.#health(url).failure?.at ?? -1, Number(this.#ranking.rests(now, url))];
  }

  /** A preferred gateway that has failed, if its rest is over and it is due a probe. */
  #returning(now: number): string | undefined {
    const preferred = this.urls.slice(0, this.urls.indexOf(this.best(now)));
    return preferred.find((url) => !this.#ranking.rests(now, url) && this.#health(url).probe(now));
  }

  /** Begins a send, whose `first` offer is then to be made. */
  begin(now: number, bytes: number, patienceMs: number, isHedged: boolean): Attempts {
    this.#ranking.noteSend(now);
    const delayMs = isHedged ? this.#ranking.delayMs : undefined;
    const probed = delayMs ? undefined : this.#returning(now);
    const url = (delayMs ? this.#ranking.best(now) : probed) ?? this.best(now);
    const needsNewConnection = probed !== undefined && Boolean(this.#health(url).failure?.isSilence);
    const offer = { url, needsNewConnection, at: now, bytes, refund: 0 };
    return new Attempts(offer, patienceMs, isHedged, now + (delayMs ?? Infinity));
  }

  /** An offer to make, or the time to ask again unless an answer comes first. Undefined if every gateway has had its last word. */
  next(now: number, attempts: Attempts): Offer | number | undefined {
    const { latest, pause, dealings } = attempts;
    const due = pause?.from ?? this.#lateAt(attempts);
    if (now < due) return this.#hedge(now, attempts) ?? Math.min(due, attempts.hedgeAt);
    if (this.urls.every((url) => dealings.get(url)?.setback?.pauseMs === null)) return undefined;
    if (!pause && !this.#health(latest.url).hasPassedOver(latest)) this.#noteSilence(now, latest.url);
    const offer = this.#freeMove(now, attempts) ?? this.#paidMove(now, attempts);
    if (offer) {
      if (!pause) attempts.silences++;
      [attempts.latest, attempts.pause, attempts.hedgeAt] = [offer, undefined, Infinity];
      attempts.note(offer.url, 1);
      return offer;
    }
    const since = pause?.until ?? due;
    return since > now ? since : now + jittered(Math.min(Math.max((now - since) / 4, LOOK_MS.least), LOOK_MS.longest));
  }

  #lateAt({ latest, patienceMs, silences }: Attempts): number {
    const gateway = this.#health(latest.url);
    const [since, turnMs] = gateway.turn(latest, patienceMs);
    const lateAt = since + Math.max(turnMs, patienceMs * 2 ** Math.min(silences - 1, 3));
    const usualMs = gateway.usualMs ?? Math.max(...this.urls.map((url) => this.#health(url).usualMs ?? -1));
    return silences > 0 || usualMs < 0 ? lateAt : Math.min(lateAt, gateway.silentAt(latest, patienceMs, usualMs));
  }

  #hedge(now: number, attempts: Attempts): Offer | undefined {
    if (now < attempts.hedgeAt) return undefined;
    attempts.hedgeAt = 2 * now - attempts.first.at;
    const [{ latest }, isAlone] = [attempts, this.urls.length === 1];
    if (now < this.#reservedUntil || (isAlone && !this.#health(latest.url).mayProbe(now))) return undefined;
    const url = this.#ranking.hedge(now, latest.url);
    if (!url) return undefined;
    attempts.hedgeAt = Infinity;
    attempts.note(url, 1);
    return { ...latest, url, needsNewConnection: isAlone && this.#health(url).probe(now), at: now };
  }

  #offer(now: number, { latest: { bytes } }: Attempts, url: string, refund = 0): Offer {
    const gateway = this.#health(url);
    const needsNewConnection = gateway.probe(now) && Boolean(gateway.failure?.isSilence);
    return { url, needsNewConnection, at: now, bytes, refund };
  }

  /** To a gateway that has not had the transaction, if the last offer's trouble is its own gateway's. */
  #freeMove(now: number, attempts: Attempts): Offer | undefined {
    const { latest, latestSetback: setback } = attempts;
    const untried = this.urls.filter((url) => !attempts.dealings.has(url));
    const best = setback && least(untried, (url) => this.#rank(now, url));
    if (best && (setback.kind === "unreached" || setback.pauseMs === null)) return this.#offer(now, attempts, best);
    if (best && setback.kind === "fault" && attempts.hasFreeMove && !this.#health(best).failure) {
      attempts.hasFreeMove = false;
      return this.#offer(now, attempts, best);
    }
    if (setback?.kind === "refusal" || this.isSound(now, latest.url)) return undefined;
    const proven = untried.find((url) => this.#health(url).hasBeenPromptSince(latest.at));
    return proven === undefined ? undefined : this.#offer(now, attempts, proven);
  }

  #paidMove(now: number, attempts: Attempts): Offer | undefined {
    const { pause, dealings } = attempts;
    const isRepair =
      pause !== undefined &&
      [...dealings].every(([url, { setback }]) => setback ?? this.#health(url).failure?.isSilence);
    if (!isRepair && now < this.#reservedUntil) return undefined;
    const isPausing = pause !== undefined && now < pause.until;
    const mayHave = (url: string) => {
      const [gateway, dealing] = [this.#health(url), dealings.get(url)];
      const isDoubted = gateway.failure ?? (!pause && !gateway.hasPassedOver(attempts.latest));
      if (isDoubted && !gateway.mayProbe(now)) return false;
      if (dealing && !dealing.setback && dealings.size < this.urls.length) return false;
      if (dealing) return !isPausing && dealing.setback?.pauseMs !== null;
      return !(isPausing && attempts.latestSetback?.kind === "refusal" && attempts.setbacks > 1);
    };
    const first = attempts.silences < SILENT_NEIGHBOURS ? 0 : Math.floor(Math.random() * this.urls.length);
    const urls = [...this.urls.slice(first), ...this.urls.slice(0, first)].filter(mayHave);
    const url = least(urls, (url) => [attempts.offersTo(url), ...this.#rank(now, url)]);
    if (url === undefined) return undefined;
    const refund = attempts.latestSetback?.kind === "refusal" ? REFUND : OUTAGE_REFUND;
    if (this.#ranking.spend(now)) return this.#offer(now, attempts, url, isRepair ? refund : 0);
    if (isRepair) this.#reservedUntil = now + 2 * LOOK_MS.longest;
    return undefined;
  }

  /** Whether a send that has failed may still ask the nodes for its promise. */
  mayLookUp(now: number): boolean {
    return this.#ranking.spend(now);
  }

  /** `offer` has brought the send's first promise. */
  notePromise(now: number, { first, dealings, patienceMs, isHedged }: Attempts, offer: Offer) {
    if (this.#health(offer.url).notePromise(now, offer, patienceMs)) this.#ranking.restore(offer.url);
    if (offer.refund) this.#ranking.earn(now, offer.refund);
    const setback = dealings.get(first.url)?.setback;
    const isOutrun = offer.url !== first.url && (!setback || (setback.kind === "refusal" && setback.pauseMs !== null));
    const isSlow = isHedged ? this.#ranking.noteAnswer(now, first.url, now - first.at, isOutrun) : isOutrun;
    if (isSlow) this.#ranking.leave(now, first.url);
  }

  noteSetback(now: number, attempts: Attempts, offer: Offer, setback: Setback) {
    if (setback.kind === "refusal") this.#health(offer.url).noteRefusal(now, offer);
    else this.leave(now, offer.url);
    if (setback.kind === "refusal" && setback.pauseMs === null) this.#ranking.earn(now, offer.refund);
    const isBusy = setback.kind === "refusal" && setback.pauseMs !== null;
    if (offer.url !== attempts.latest.url || offer === attempts.latest) attempts.note(offer.url, 0, setback);
    if (offer !== attempts.latest) return;
    const longestMs = isBusy ? PAUSE_MS.longest : PAUSE_MS.longestFault;
    attempts.pause = { from: now, until: now + backOff(setback.pauseMs ?? 0, attempts.setbacks++, longestMs) };
    attempts.hedgeAt = Infinity;
  }

  /** The send has run out of time. If its first gateway has had all of that in vain, the next send begins at another. */
  noteTimeout(now: number, { first, latest, pause }: Attempts) {
    if (latest === first && !pause && !this.#health(first.url).hasPassedOver(first)) this.#noteSilence(now, first.url);
  }

  #noteSilence(now: number, url: string) {
    const gateway = this.#health(url);
    gateway.failure = { at: now, isSilence: true, isFirst: gateway.failure?.isFirst ?? !this.#ranking.rests(now, url) };
    this.#ranking.leave(now, url);
  }

  /** Avoids a gateway for a fault of its own. */
  leave(now: number, url: string) {
    this.#health(url).failure = { at: now, isSilence: false, isFirst: false };
    this.#ranking.leave(now, url);
  }
}
