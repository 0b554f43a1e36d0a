import { isBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { Teller, type Ticket, type Withdrawal } from "./bridge.js";
import { Clock, EXPIRY_SLOTS } from "./clock.js";
import { amount, bool, bytes32, option, plainHex, u64 } from "./codec.js";
import { Turns } from "./connections.js";
import { type Key, toHex } from "./crypto.js";
import { BrokenPromiseError, check, ExpiredError, NoAnswerError, NodeError, UnconfirmedError } from "./errors.js";
import { type FeedOptions, FeedReader } from "./feed/reader.js";
import type { FeedEvent } from "./feed/track.js";
import {
  type Block,
  type Bridge,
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
import {
  pack,
  type Preconfirmation,
  preconfirmation,
  transactionOf,
  verifyPreconfirmation,
} from "./preconfirmation.js";
import { type AsOf, Recency } from "./recency.js";
import { backOff, setbackOf } from "./retry.js";
import { Searches } from "./search.js";
import { standing, verdict } from "./standing.js";
import { Reader, type SubscribeOptions, type Update } from "./subscription.js";
import { isTimeout, promptly, sleep, within } from "./time.js";
import {
  checkTransaction,
  parseTransaction,
  signTransaction,
  signTransactionAside,
  type Transaction,
} from "./transaction.js";
import { Verifier } from "./verifier.js";
import { Waits } from "./waits.js";
import { Window } from "./window.js";

const TIMEOUT_MS = { call: 10_000, wait: 120_000, claim: 600_000 };
const HEDGE_MS = 1000;
const POLL_MS = 5000;
/** The least time between two polls of one wait. */
const PAUSE_MS = 100;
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

export interface EnqueueOptions extends CallOptions {
  /** What to deposit with it, beside the fee. */
  amount?: bigint | number;
  /** That of an `UnqueuedError`, to send the same message again. */
  ticket?: Ticket;
}

function patience({ timeoutMs = TIMEOUT_MS.call, signal }: CallOptions): Patience {
  return { timeoutMs, hedgeMs: HEDGE_MS, signal };
}

/** The caller may reuse its buffer as soon as a call has begun. What is no byte array is refused, never converted. */
function copy(bytes: Uint8Array): Uint8Array {
  check(isBytes(bytes), "bytes must be a Uint8Array");
  return new Uint8Array(bytes);
}

/** Drawn many at a time, since each draw is slow. */
const nonces: bigint[] = [];

function randomNonce(): bigint {
  if (nonces.length === 0) nonces.push(...crypto.getRandomValues(new BigUint64Array(256)));
  return nonces.pop() ?? 0n;
}

function isLong({ backing }: Evidence, most = MAX_SENT_LINKS): boolean {
  return backing !== "none" && "certificate" in backing && backing.certificate.links.length > most;
}

/** The verified promise of whichever entry has the index of `held` at `level`. Null if `held` has lost and none has. */
async function winnerAt(peer: Peer, held: Preconfirmation, level: Level, pollMs: number): Promise<Evidence | null> {
  let promise = await peer.promiseAt(held.index, level, pollMs);
  // The promise in hand is not traded for one that could not be claimed.
  if (promise?.id === held.id && isLong(promise, MAX_CLAIMED_LINKS))
    promise = await peer.promiseAt(held.index, "settled", POLL_MS);
  if (promise) return promise;
  // On a quiet chain, no other entry takes the index of a promise that has lost.
  const best = await verdict(peer, held);
  if (!best || (reaches(best.level, "final") && best.index !== held.index)) return null;
  throw new NodeError(`the entry is not ${level} yet`, "unknown", 0);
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
  readonly #teller: Teller;
  readonly #fetchPaths = (indexes: number[]) =>
    this.#nodes.askFirst(new AbortController().signal, (peer) => peer.settledPromises(indexes));
  readonly #waits = { final: new Waits(this.#fetchPaths), settled: new Waits(this.#fetchPaths) };
  readonly #searches = new Searches();
  /** A node asks the ledger four things at a time for an address. Claims that only wait for their payment leave those to the others. */
  readonly #claims = { open: new Turns(4), accepted: new Turns(1) };
  readonly #pipelines = { signed: new Map<string, Pipeline>(), saved: new Map<string, Pipeline>() };

  /** `genesis` is the text of the genesis file. `nodes` are API URLs, by default those of its gateways. */
  constructor(genesis: string, nodes?: readonly string[]) {
    this.verifier = new Verifier(genesis);
    this.#nodes = nodes
      ? new Nodes(nodes, this.verifier)
      : Nodes.ofGateways(this.verifier.genesis.gateways, this.verifier);
    this.#clock = new Clock(this.#nodes, this.verifier);
    this.#recency = new Recency(this.#nodes, this.verifier.genesis);
    this.#teller = new Teller(this.#nodes.fork(), this.verifier, async (key, patience) => {
      const { block, answer } = await this.#query({ first: key, last: key }, patience);
      return { block, item: answer.items[0] };
    });
  }

  /** Signs a transaction that expires in about 40 s. Text is sent as UTF-8. */
  async sign(key: Key, payload: Uint8Array | string, options: SendOptions = {}): Promise<Transaction> {
    const nonce = options.nonce ?? randomNonce();
    const bytes = typeof payload === "string" ? utf8ToBytes(payload) : copy(payload);
    const after = options.after && parseTransaction(copy(options.after));
    const expiry = await this.#clock.expiry(patience(options));
    if (!after) return signTransactionAside(this.verifier.chain, key, nonce, expiry, bytes);
    if (after.expiry >= expiry - EXPIRY_SLOTS / 2)
      return signTransaction(this.verifier.chain, key, nonce, expiry, bytes, after);
    if ((await this.outcome(after.bytes, options)).outcome === "never_ordered") throw new ExpiredError(after.bytes);
    return signTransaction(this.verifier.chain, key, nonce, await this.#clock.expiry(patience(options)), bytes);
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
    return new OrderedSender(this, key, deliver);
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
    const upload = uploadMs(2 * bytes.length) > 0 ? uploader(transaction, wait) : undefined;
    const offer = (peer: Peer, needsNewConnection: boolean) =>
      needsNewConnection
        ? new Pipeline(peer.url, this.verifier, wait).offer(peer, transaction)
        : this.#offer(peer, transaction, wait);
    const asked = this.#nodes.send(left(), {
      bytes: bytes.length,
      isHedged: wait === "saved",
      attempt: upload ?? offer,
      reconnect: (url) => upload ?? this.#pipelines[wait].get(url)?.doubt(),
    });
    const promised = await asked.catch((error: unknown) => {
      this.#clock.forget();
      if (!(error instanceof NoAnswerError)) throw error;
      return this.#recover(transaction, error, options, left());
    });
    if (reaches(promised.level, level)) return promised;
    progress.held = promised;
    return this.#wait(promised, level, options).catch((error: unknown) => {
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
    // Only the search for one that has expired may outlast the timeout, or the budget.
    const isLate = causes.includes("expired") || causes.includes("unknown");
    if (!isLate && (causes.length === 0 || !this.#nodes.mayLookUp()))
      throw new UnconfirmedError(transaction.bytes, failed);
    const inquiry = new Inquiry(this.#nodes.fork(), this.#searches, isLate ? patience(options) : left, transaction);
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
    const inquiry = new Inquiry(nodes, this.#searches, patience({ timeoutMs, signal }), parseTransaction(copy(bytes)));
    return inquiry.settle({ wait: true });
  }

  /** Waits until a promise's position is final or settled. Throws `BrokenPromiseError` if the promise has lost. */
  async wait(promised: Preconfirmation, level: Level, options: CallOptions = {}): Promise<Preconfirmation> {
    return this.#wait(this.verify(promised), level, options);
  }

  async #wait(held: Preconfirmation, level: Level, options: CallOptions): Promise<Preconfirmation> {
    if (reaches(held.level, level)) return held;
    const lasting = level === "settled" ? level : "final";
    const timeoutMs = options.timeoutMs ?? TIMEOUT_MS.wait;
    const left = shared({ timeoutMs, hedgeMs: POLL_MS + HEDGE_MS, signal: options.signal });
    // One that can still be broken must not queue behind those that wait for a block.
    if (lasting === "settled" && this.#waits.settled.isBusy) held = await this.#wait(held, "final", left());
    if (reaches(held.level, level)) return held;
    const winner = await this.#poll(held, lasting, left);
    if (winner?.id !== held.id) throw new BrokenPromiseError(held, transactionOf(held)?.bytes);
    return pack(this.verifier, winner, transactionOf(held));
  }

  /** Waits for `winnerAt`. It gives its turn up after each round of the nodes, so that no wait holds up the others. */
  async #poll(held: Preconfirmation, level: "final" | "settled", left: () => Patience): Promise<Evidence | null> {
    let failed: NoAnswerError | undefined;
    for (let failures = 0; ;) {
      const began = performance.now();
      // Its time in the queue counts as part of the poll.
      const attempt = (peer: Peer) =>
        winnerAt(peer, held, level, Math.max(0, Math.ceil(began + POLL_MS - performance.now())));
      try {
        const ask = () => this.#nodes.ask({ ...left(), once: true }, attempt);
        return await this.#waits[level].share(held.evidence, { ...left(), hasFailed: failures > 0 }, ask);
      } catch (error) {
        if (left().signal?.aborted || !(error instanceof NoAnswerError || isTimeout(error))) throw error;
        if (!(error instanceof NoAnswerError))
          throw failed ?? new NoAnswerError(new Map([[this.#nodes.first, new Error(`the entry is not ${level} yet`)]]));
        failed = error;
      }
      const causes = [...failed.failures.values()];
      failures = causes.some((cause) => cause instanceof NodeError && cause.retryAfterMs === 0) ? 0 : failures + 1;
      const pauseMs = Math.max(0, began + backOff(PAUSE_MS, failures) - performance.now());
      if (pauseMs >= left().timeoutMs || causes.every((cause) => setbackOf(cause).pauseMs === null)) throw failed;
      await within(Infinity, left().signal, (signal) => sleep(pauseMs, signal));
    }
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
          if (!peer.isGone) this.#nodes.demote(peer.url);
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
      let isClaimed = false;
      /** Gives the fate that ends the claim, if there is one. */
      const press = async (): Promise<Fate | undefined> => {
        const fate = await this.fate(promised, { signal }).catch(noteFailures);
        if (!fate) return undefined;
        isClaimed = fate.fate === "claimed";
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
        return undefined;
      };
      const turns = () => (isClaimed ? this.#claims.accepted : this.#claims.open);
      for (; ; await sleep(pauseMs, signal)) {
        const fate = await turns().run(signal, press);
        if (fate) return fate;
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
   * one node asks the schedule's gateways, and fails if it reaches fewer than two.
   */
  async balance(publicKey: string, options: CallOptions = {}): Promise<bigint> {
    const [account, left] = [plainHex(publicKey), shared(patience(options))];
    const query = { first: { account }, last: { account } };
    let found = await this.#query(query, patience(options));
    const isDoubtful = () => found.answer.stale && found.answers < 2;
    if (isDoubtful() && this.#nodes.count === 1) {
      // One of the two may be this client's node under another URL.
      const asked = this.#gatewaysAt(found.block, left()).then((others) => this.#query(query, left(), others));
      found = await asked.catch(() => found);
      options.signal?.throwIfAborted();
    }
    if (isDoubtful()) {
      const old = `only one node answers, from block ${found.answer.height}, which is old by this machine's clock`;
      throw new NoAnswerError(new Map([[this.#nodes.first, new Error(old)]]));
    }
    const [item] = found.answer.items;
    return item && "account" in item ? item.account.balance : 0n;
  }

  /** Queues a message on the ledger, and gives its number once a block proves it. Throws `UnqueuedError` if none does. */
  async enqueue(key: Key, payload: Uint8Array | string, options: EnqueueOptions = {}): Promise<number> {
    const bytes = typeof payload === "string" ? utf8ToBytes(payload) : copy(payload);
    const message = { amount: amount.read(options.amount ?? 0), payload: bytes };
    const left = shared(patience({ ...options, timeoutMs: options.timeoutMs ?? TIMEOUT_MS.wait }));
    return this.#teller.enqueue(key, options.ticket ?? (await this.#teller.ticket(key.public, left())), message, left);
  }

  /** Has a withdrawal paid by its proof, and resolves once a block proves that. It refuses one that an earlier block has paid. */
  withdraw(proof: unknown, { timeoutMs = TIMEOUT_MS.wait, signal }: CallOptions = {}): Promise<Withdrawal> {
    return this.#teller.withdraw(proof, shared(patience({ timeoutMs, signal })));
  }

  /** Whether the ledger's latest block has paid the withdrawal with this number. */
  isWithdrawn(number: number, options: CallOptions = {}): Promise<boolean> {
    return this.#teller.isWithdrawn(number, patience(options));
  }

  /** The attesters and their results, as of the ledger's latest block. Null if the chain has no attesters. */
  bridge(options: CallOptions = {}): Promise<Bridge | null> {
    return this.#teller.bridge(patience(options));
  }

  /** Those that the signed schedule names for the block's time. */
  async #gatewaysAt({ tip }: Block, patience: Patience): Promise<Nodes> {
    const { members } = await this.#nodes.ask(patience, (peer) =>
      peer.verify((verifier) => verifier.epoch(tip.position.slot)),
    );
    return Nodes.ofGateways(members, this.verifier);
  }

  /** What the first node that answers says about itself. It is not signed. */
  status(options: CallOptions = {}): Promise<Status> {
    return this.#nodes.ask(patience(options), (peer) => peer.call("tw_status", {}, Status));
  }
}
