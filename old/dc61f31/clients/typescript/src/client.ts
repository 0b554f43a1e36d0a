import { isBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { Clock, EXPIRY_SLOTS, TOLERANCE_SLOTS } from "./clock.js";
import { bool, bytes32, option, plainHex, u64 } from "./codec.js";
import { type Key, toHex } from "./crypto.js";
import { BrokenPromiseError, check, ExpiredError, NoAnswerError, NodeError, UnconfirmedError } from "./errors.js";
import { type FeedOptions, FeedReader } from "./feed/reader.js";
import type { FeedEvent } from "./feed/track.js";
import {
  type Block,
  Evidence,
  type Item,
  Judgement,
  LedgerAnswer,
  Lengths,
  Level,
  Query,
  Stages,
  type StageTime,
  Status,
} from "./formats.js";
import { reaches } from "./fragment.js";
import { deriveFate, type Fate, verifyAnswer } from "./ledger.js";
import { Nodes, type Patience, shared } from "./nodes.js";
import { OrderedSender } from "./ordered.js";
import { Inquiry, type Outcome } from "./outcome.js";
import { type Peer, uploadMs } from "./peer.js";
import { Pipeline } from "./pipeline.js";
import { type Preconfirmation, preconfirmation, transactionOf, verifyPreconfirmation } from "./preconfirmation.js";
import { Present } from "./present.js";
import { type AsOf, Recency } from "./recency.js";
import { rulesOf } from "./schedule.js";
import { standing, verdict } from "./standing.js";
import { Reader, type SubscribeOptions, type Update } from "./subscription.js";
import { isTimeout, promptly, sleep, within } from "./time.js";
import {
  checkTransaction,
  parseTransaction,
  signTransaction,
  SUCCESSOR_RULES,
  type Transaction,
} from "./transaction.js";
import { Verifier } from "./verifier.js";
import { Window } from "./window.js";

const TIMEOUT_MS = { call: 10_000, wait: 120_000, claim: 600_000 };
const HEDGE_MS = 1000;
const POLL_MS = 5000;
/** A report that finds a culprit shows within this many blocks. */
const REPORT_BLOCKS = 3;
/** More would bring a request near its limit. A node needs no backing to gather the evidence of a fate. */
const MAX_SENT_LINKS = 1000;
/** With more, a claim may not fit a request. */
const MAX_CLAIMED_LINKS = 20_000;

export interface CallOptions {
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface SendOptions extends CallOptions {
  /** `saved` by default. The timeout applies to getting it saved, and again to any wait beyond that. */
  wait?: Level;
  /** Random by default, so that two sends of one payload are two transactions. */
  nonce?: bigint;
  /**
   * The bytes of a transaction that this one must follow in the log. If that has under 20 s left, or the chain's rules have
   * no successors, the signing waits until it is final, and throws `ExpiredError` with its bytes if it never will be.
   */
  after?: Uint8Array;
}

function patience({ timeoutMs = TIMEOUT_MS.call, signal }: CallOptions): Patience {
  return { timeoutMs, hedgeMs: HEDGE_MS, signal };
}

/** The caller may reuse its buffer as soon as a call has begun. What is no byte array is refused, never converted. */
function copy(bytes: Uint8Array): Uint8Array {
  check(isBytes(bytes), "bytes must be a Uint8Array");
  return new Uint8Array(bytes);
}

function isLong({ backing }: Evidence, most = MAX_SENT_LINKS): boolean {
  return backing !== "none" && "certificate" in backing && backing.certificate.links.length > most;
}

/** Offers a large transaction in a call of its own, so that it holds up no other. */
function uploader(transaction: Transaction, wait: Level): (peer: Peer) => Promise<Preconfirmation> {
  const [params, probed] = [{ transaction: toHex(transaction.bytes), wait }, new Set<string>()];
  return async (peer) => {
    // A small call tells a slow line from a silent node, and the node itself says when its second is over.
    const probes = !probed.has(peer.url);
    probed.add(peer.url);
    if (probes) peer.call("tw_lengths", {}, Lengths).catch(() => undefined);
    const evidence = await peer.call("tw_submit", { ...params, timeout_ms: probes ? HEDGE_MS : POLL_MS }, Evidence);
    const proved = await peer.verify((verifier) => preconfirmation(verifier, evidence, transaction));
    check(reaches(proved.level, wait), "the promise's level is too low");
    return proved;
  };
}

/** A client of one chain. All that it returns, except `status`, `stages` and a null `lookup`, is verified from the genesis file. */
export class Client {
  readonly verifier: Verifier;
  readonly #nodes: Nodes;
  readonly #clock: Clock;
  readonly #recency: Recency;
  readonly #present: Present;
  readonly #pipelines = { signed: new Map<string, Pipeline>(), saved: new Map<string, Pipeline>() };

  /** `genesis` is the text of the genesis file. `nodes` are API URLs, by default those of its gateways. */
  constructor(genesis: string, nodes?: readonly string[]) {
    this.verifier = new Verifier(genesis);
    this.#nodes = nodes
      ? new Nodes(nodes, this.verifier)
      : Nodes.ofGateways(this.verifier.genesis.gateways, this.verifier);
    this.#clock = new Clock(this.#nodes, this.verifier);
    this.#recency = new Recency(this.#nodes, this.verifier.genesis);
    this.#present = new Present(this.#nodes, this.#clock, this.verifier);
  }

  /** Signs a transaction that expires in about 40 s. Text is sent as UTF-8. */
  async sign(key: Key, payload: Uint8Array | string, options: SendOptions = {}): Promise<Transaction> {
    const nonce = options.nonce ?? new DataView(crypto.getRandomValues(new Uint8Array(8)).buffer).getBigUint64(0);
    const bytes = typeof payload === "string" ? utf8ToBytes(payload) : copy(payload);
    const after = options.after && parseTransaction(copy(options.after));
    const expiry = await this.#clock.expiry(patience(options));
    if (!after || (after.expiry >= expiry - EXPIRY_SLOTS / 2 && (await this.#hasSuccessors(options))))
      return signTransaction(this.verifier.chain, key, nonce, expiry, bytes, after);
    if ((await this.outcome(after.bytes, options)).outcome === "never_ordered") throw new ExpiredError(after.bytes);
    return signTransaction(this.verifier.chain, key, nonce, await this.#clock.expiry(patience(options)), bytes);
  }

  /** Whether the chain's rules have them, also for a gateway that trails. */
  async #hasSuccessors(options: CallOptions): Promise<boolean> {
    if (this.verifier.genesis.version >= SUCCESSOR_RULES) return true;
    const slot = Math.max(0, (await this.#clock.expiry(patience(options))) - EXPIRY_SLOTS - TOLERANCE_SLOTS);
    const rules = await this.#nodes.ask(patience(options), (peer) =>
      peer.verify((verifier) => rulesOf(verifier.genesis, verifier.epoch(slot), slot)),
    );
    return rules >= SUCCESSOR_RULES;
  }

  /** A sender whose transactions keep the order of its calls. */
  ordered(key: Key): OrderedSender {
    const window = new Window({
      nodes: this.#nodes,
      offer: (peer, transaction) => this.#offer(peer, transaction, "saved"),
      submit: (transaction, left) => this.#submit(transaction, left(), left),
    });
    const deliver = (transaction: Transaction, options: CallOptions) => {
      const delivery = window.add(transaction, patience(options));
      return options.signal
        ? this.#keepingBytes(promptly(delivery, Infinity, options.signal), transaction, options)
        : delivery;
    };
    return new OrderedSender(this, key, (options) => this.#hasSuccessors(options), deliver);
  }

  /**
   * Signs, submits and waits. After `UnconfirmedError`, retry with `submit`: a second `send` is a second transaction.
   * A signal that fires after the signing gives that error too, since the caller has no other way to the bytes.
   */
  async send(key: Key, payload: Uint8Array | string, options: SendOptions = {}): Promise<Preconfirmation> {
    const left = shared(patience(options));
    const transaction = await this.sign(key, payload, options);
    options.signal?.throwIfAborted();
    const progress: { held?: Preconfirmation } = {};
    return this.#keepingBytes(this.#submit(transaction, options, left, progress), transaction, options, progress);
  }

  /** Turns the signal's interruption of a delivery into an error that has the transaction. */
  #keepingBytes(
    delivery: Promise<Preconfirmation>,
    { bytes }: Transaction,
    { signal }: CallOptions,
    progress: { held?: Preconfirmation } = {},
  ): Promise<Preconfirmation> {
    return delivery.catch((error: unknown) => {
      if (!signal?.aborted || error !== signal.reason) throw error;
      const interrupted = new Error("the send was interrupted", { cause: error });
      throw new UnconfirmedError(bytes, new NoAnswerError(new Map([[this.#nodes.first, interrupted]])), progress.held);
    });
  }

  /** Submits signed bytes through as many gateways as it takes. They are ordered once, however often they are sent. */
  async submit(bytes: Uint8Array, options: SendOptions = {}): Promise<Preconfirmation> {
    const transaction = parseTransaction(copy(bytes));
    checkTransaction(this.verifier.chain, transaction);
    return this.#submit(transaction, options, shared(patience(options)));
  }

  async #submit(
    transaction: Transaction,
    options: SendOptions,
    left: () => Patience,
    progress: { held?: Preconfirmation } = {},
  ): Promise<Preconfirmation> {
    const { bytes } = transaction;
    const level = Level.read(options.wait ?? "saved");
    const wait = level === "signed" ? level : "saved";
    const sendingMs = uploadMs(2 * bytes.length);
    const attempt = sendingMs > 0 ? uploader(transaction, wait) : (peer: Peer) => this.#offer(peer, transaction, wait);
    const promised = await this.#nodes.ask({ ...left(), uploadMs: sendingMs }, attempt).catch((error: unknown) => {
      this.#clock.forget();
      if (!(error instanceof NoAnswerError)) throw error;
      return this.#recover(transaction, error, options, left());
    });
    if (reaches(promised.level, level)) return promised;
    progress.held = promised;
    return this.wait(promised, level, options).catch((error: unknown) => {
      throw error instanceof NoAnswerError ? new UnconfirmedError(bytes, error, promised) : error;
    });
  }

  #offer(peer: Peer, transaction: Transaction, level: "signed" | "saved"): Promise<Preconfirmation> {
    const pipeline = this.#pipelines[level].get(peer.url) ?? new Pipeline(peer.url, this.verifier, level);
    this.#pipelines[level].set(peer.url, pipeline);
    return pipeline.offer(peer, transaction);
  }

  /** After no gateway gave a promise: finds one from an earlier submission, or throws the error that says what to do. */
  async #recover(
    transaction: Transaction,
    failed: NoAnswerError,
    options: CallOptions,
    left: Patience,
  ): Promise<Preconfirmation> {
    const causes = [...failed.failures.values()].flatMap((failure) =>
      failure instanceof NodeError && failure.retryAfterMs === null ? [failure.reason] : [],
    );
    if (causes.length === 0) throw new UnconfirmedError(transaction.bytes, failed);
    // Only the search for one that has expired may outlast the timeout.
    const isLate = causes.includes("expired") || causes.includes("unknown");
    const inquiry = new Inquiry(this.#nodes.fork(), isLate ? patience(options) : left, transaction);
    const found = await inquiry.settle({ wait: false }).catch((error: unknown) => {
      throw error instanceof NoAnswerError ? new UnconfirmedError(transaction.bytes, failed) : error;
    });
    if (found.outcome === "never_ordered") throw new ExpiredError(transaction.bytes);
    return found.preconfirmation;
  }

  /**
   * Whether a transaction went through, on no node's word. It waits until the transaction is final or has expired, and
   * throws `NoAnswerError` if the nodes bring the answer no nearer within the timeout.
   */
  async outcome(bytes: Uint8Array, { timeoutMs = TIMEOUT_MS.wait, signal }: CallOptions = {}): Promise<Outcome> {
    const nodes = this.#nodes.forkSharingSilence();
    const inquiry = new Inquiry(nodes, patience({ timeoutMs, signal }), parseTransaction(copy(bytes)));
    return inquiry.settle({ wait: true });
  }

  /** Waits until a promise's position is final or settled. Throws `BrokenPromiseError` if the promise has lost. */
  async wait(promised: Preconfirmation, level: Level, options: CallOptions = {}): Promise<Preconfirmation> {
    const held = this.verify(promised);
    if (reaches(held.level, level)) return held;
    const lasting = level === "settled" ? level : "final";
    const limits = {
      ...patience({ ...options, timeoutMs: options.timeoutMs ?? TIMEOUT_MS.wait }),
      hedgeMs: POLL_MS + HEDGE_MS,
    };
    const winner = await this.#nodes.ask(limits, async (peer) => {
      let promise = await peer.promiseAt(held.index, lasting, POLL_MS);
      // The promise in hand is not traded for one that could not be claimed.
      if (promise?.id === held.id && isLong(promise, MAX_CLAIMED_LINKS))
        promise = await peer.promiseAt(held.index, "settled", POLL_MS);
      if (promise) return promise;
      // On a quiet chain, no other entry takes the index of a promise that has lost.
      const best = await verdict(peer, held);
      if (!best || (reaches(best.level, "final") && best.index !== held.index)) return null;
      throw new NodeError(`the entry is not ${lasting} yet`, "unknown", 0);
    });
    if (winner?.id !== held.id) throw new BrokenPromiseError(held, transactionOf(held)?.bytes);
    return preconfirmation(this.verifier, winner, transactionOf(held));
  }

  /** Checks a preconfirmation from anywhere, given as parsed JSON, with no network. Throws `InvalidError`. */
  verify(json: unknown): Preconfirmation {
    return verifyPreconfirmation(this.verifier, json);
  }

  /**
   * A promise for a transaction that no node proves lost, or null if no node that answers has one in its window. Only
   * `outcome` proves absence.
   */
  async lookup(id: string, options: CallOptions = {}): Promise<Preconfirmation | null> {
    const params = { id: bytes32.read(plainHex(id)) };
    const left = shared(patience(options));
    const found = await this.#find(options, async (peer) => {
      const evidence = await peer.call("tw_lookup", params, option(Evidence));
      if (!evidence) return null;
      check(evidence.id === params.id, "the promise is for another transaction");
      return peer.verify((verifier) => preconfirmation(verifier, evidence));
    });
    return found && standing(this.#nodes.fork(), left, found);
  }

  /** When a transaction reached each stage, by the word of the gateway that took it. Empty if no node remembers it. */
  async stages(id: string, options: CallOptions = {}): Promise<StageTime[]> {
    const params = { id: bytes32.read(plainHex(id)) };
    const found = await this.#find(options, async (peer) => {
      const { stages } = await peer.call("tw_outcome", params, Stages);
      return stages.length > 0 ? stages : null;
    });
    return found ?? [];
  }

  /** Asks each node once, until one has an answer. Null if those that can be reached have none. */
  async #find<T>(options: CallOptions, ask: (peer: Peer) => Promise<T | null>): Promise<T | null> {
    const absent = new NodeError("it does not hold the transaction", "absent", null);
    return this.#nodes
      .forkSharingSilence()
      .ask({ ...patience(options), once: true }, async (peer) => {
        const found = await ask(peer).catch((error: unknown) => {
          if (!peer.signal.aborted) this.#nodes.demote(peer.url);
          throw error;
        });
        if (found === null) throw absent;
        return found;
      })
      .catch((error: unknown) => {
        if (error instanceof NoAnswerError && [...error.failures.values()].includes(absent)) return null;
        throw error;
      });
  }

  /** The log's entries in order, with no gap and no repeat, from whichever node works. */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<Update, void> {
    const [from, level] = [u64.read(options.from ?? 0), Level.read(options.level ?? "saved")];
    return new Reader(this.#nodes.fork(), from, level).updates(options);
  }

  /** The log as an execution engine takes it: blocks with their time, the ledger's messages, and how firm each part is. */
  feed(options: FeedOptions = {}): AsyncGenerator<FeedEvent, void> {
    const level = Level.read(options.level ?? "saved");
    return new FeedReader(this.#nodes.fork(), this.verifier, options.after, level).events(options);
  }

  /** What became of a promise, as of the block at `height`. */
  async fate(promised: Preconfirmation, options: CallOptions = {}): Promise<Fate & AsOf> {
    const promise = this.verify(promised).evidence;
    const asked = { promise: isLong(promise) ? { ...promise, backing: "none" as const } : promise };
    const { answer } = await this.#recency.ask(patience(options), async (peer) => {
      const judgement = await peer.call("tw_fate", asked, Judgement);
      return [judgement.block.value, await peer.verify((verifier) => deriveFate(verifier, promise, judgement))];
    });
    return answer;
  }

  /**
   * Follows a promise to its end: resolves with `settled` if it was kept, and otherwise claims and resolves with `paid`.
   * It resolves with `claimed` if the claim has missed the first window and so waits for up to a day. It resolves with
   * `lost` if most nodes have tried the claim in vain and later blocks show no stake to pay it, though a later slashing
   * can still open one. The gateway that gave out the promise normally claims by itself.
   */
  async claim(promised: Preconfirmation, { timeoutMs = TIMEOUT_MS.claim, signal }: CallOptions = {}): Promise<Fate> {
    const { evidence: promise, transaction } = this.verify(promised);
    check(transaction, "a claim needs the preconfirmation's transaction");
    const pauseMs = Math.min(this.verifier.genesis.block_ms / 4, 2000);
    const handIn = (peer: Peer) =>
      peer.call("tw_claim", { promise, transaction }, bool, isLong(promise) ? "claim" : "");
    let failures = new Map([[this.#nodes.first, new Error("no block shows how the claim ends")]]);
    const noteFailures = (error: unknown) => {
      if (!(error instanceof NoAnswerError)) throw error;
      failures = new Map(error.failures);
    };
    return within(timeoutMs, signal, async (signal) => {
      // Once most nodes have tried the claim in vain, the height of the first block that was seen afterwards.
      let [isTried, triedAt] = [false, undefined as number | undefined];
      for (; ; await sleep(pauseMs, signal)) {
        const fate = await this.fate(promised, { signal }).catch(noteFailures);
        if (!fate) continue;
        if (fate.fate === "settled" || fate.fate === "paid") return fate;
        if (fate.fate === "claimed") {
          const { claim_blocks } = this.verifier.epoch(promise.fragment.header.slot).terms ?? this.verifier.genesis;
          if ((fate.closesHeight ?? 0) > fate.height + claim_blocks) return fate;
        } else if (fate.fate === "lost" && !isTried) {
          // Any node can find who is to blame, and any can hide that.
          const answers = await within(TIMEOUT_MS.call, signal, (signal) => this.#nodes.askAll(signal, handIn));
          const refusals = answers.filter(([, why]) => why instanceof NodeError && why.reason === "ledger_rejected");
          isTried = 2 * refusals.length > answers.length;
          failures = new Map(answers.map(([url, why]) => [url, why ?? new Error("no block shows the claim")]));
        } else {
          if (fate.fate === "lost" && fate.height >= (triedAt ??= fate.height) + REPORT_BLOCKS) return fate;
          await this.#nodes.ask({ ...patience({ signal }), once: true }, handIn).catch(noteFailures);
        }
        // A node may drop a claim that it says it has passed on.
        this.#nodes.demote(this.#nodes.first);
      }
    }).catch((error: unknown) => {
      throw isTimeout(error) && !signal?.aborted ? new NoAnswerError(failures) : error;
    });
  }

  /** The ledger's items in a range of keys, as of the block at `height`. If `more` is set, ask again from that key. */
  async query(query: Query, options: CallOptions = {}): Promise<AsOf & { items: Item[]; more?: Query["first"] }> {
    return (await this.#query(query, patience(options))).answer;
  }

  #query(query: Query, patience: Patience, others?: Nodes) {
    const params = { query: Query.read(query) };
    const attempt = async (peer: Peer): Promise<[Block, ReturnType<typeof verifyAnswer>]> => {
      const { block, answer } = await peer.call("tw_ledger", params, LedgerAnswer);
      return [block.value, verifyAnswer(this.verifier.block(block), params.query, answer)];
    };
    return this.#recency.ask(patience, attempt, others);
  }

  /**
   * A public key's balance on the base ledger, where compensation is paid. A stale block needs a second node. A client of
   * one node asks the schedule's gateways, and if it reaches too few, needs the chain's proof that its own clock is fast.
   */
  async balance(publicKey: string, options: CallOptions = {}): Promise<bigint> {
    const [account, left] = [plainHex(publicKey), shared(patience(options))];
    const query = { first: { account }, last: { account } };
    let found = await this.#query(query, patience(options));
    const isDoubtful = () => found.answer.stale && found.answers < 2;
    if (isDoubtful() && this.#nodes.count === 1) {
      // One of the two may be this client's node under another URL. Half of the time is kept for the proof.
      const half = shared({ ...left(), timeoutMs: left().timeoutMs / 2 });
      const asked = this.#present.gateways(found.block, half()).then((others) => this.#query(query, half(), others));
      found = await asked.catch(() => found);
      options.signal?.throwIfAborted();
    }
    if (isDoubtful() && !(this.#nodes.count === 1 && (await this.#present.isNear(found.block, left())))) {
      const old = `only one node answers, from block ${found.answer.height}, which is old by this machine's clock`;
      throw new NoAnswerError(new Map([[this.#nodes.first, new Error(old)]]));
    }
    const [item] = found.answer.items;
    return item && "account" in item ? item.account.balance : 0n;
  }

  /** What the first node that answers says about itself. It is not signed. */
  status(options: CallOptions = {}): Promise<Status> {
    return this.#nodes.ask(patience(options), (peer) => peer.call("tw_status", {}, Status));
  }
}
