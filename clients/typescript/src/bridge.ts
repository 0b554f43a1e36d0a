/** Money's way in and out of the chain: queued messages with their deposits, and withdrawals. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { amount, bool, bytes32, encode, list, raw, struct, u8, u64, type Value, variants } from "./codec.js";
import { type Key, tagged, WEAK_KEYS } from "./crypto.js";
import { check, NoAnswerError, NodeError, UnqueuedError } from "./errors.js";
import { queuedFrom } from "./feed/reads.js";
import type { Block, Bridge, Item, ItemKey } from "./formats.js";
import { rootOfRun, Run } from "./merkle.js";
import type { Nodes, Patience } from "./nodes.js";
import type { Peer } from "./peer.js";
import { sleep } from "./time.js";
import type { Verifier } from "./verifier.js";

const MAX_MESSAGE_BYTES = 1024;
const PAGE_BITS = 1024;
/** How many other orders of its key a message gives way to at one node. */
const MAX_RACES = 16;
/** The place of `enqueue` among the ledger's orders. */
const ENQUEUE = 7;

const Withdrawal = struct({ number: u64, to: bytes32, amount });
export type Withdrawal = Value<typeof Withdrawal>;
export const WithdrawalProof = struct({ withdrawal: Withdrawal, count: u64, path: list(bytes32) });
export type WithdrawalProof = Value<typeof WithdrawalProof>;

const Ticket = struct({ since: amount, random: amount, queued: u64 });
/** Names one message, which the ledger queues at most once however often it is sent. */
export type Ticket = Value<typeof Ticket>;

interface Message {
  amount: bigint;
  payload: Uint8Array;
}
const Order = struct({ since: amount, random: amount, signer: bytes32, nonce: amount, kind: u8, amount, payload: raw });
const Enqueued = variants({ number: u64, nonce: amount });

/** Its leaf in the Merkle tree of all withdrawals. */
export const withdrawalLeaf = (withdrawal: Withdrawal) => tagged("withdrawal", Withdrawal, Withdrawal.read(withdrawal));

/** False if the ledger would never pay it. An engine asks before it takes the money from its user. */
export function isPayable({ to, amount }: Omit<Withdrawal, "number">): boolean {
  return amount > 0n && amount < 1n << 64n && /^[0-9a-f]{64}$/.test(to) && !WEAK_KEYS.has(to);
}

/** `withdrawals` are the engine's first, as many as the bridge's payable result counts. */
export function proveWithdrawal(withdrawals: readonly Withdrawal[], number: number): WithdrawalProof {
  const [withdrawal, count] = [withdrawals[number], withdrawals.length];
  check(withdrawal, `withdrawal ${number} is not among the first ${count}`);
  return { withdrawal, count, path: new Run(count, 0, withdrawals.map(withdrawalLeaf), []).path(number) };
}

/** The root of the withdrawals that a proof leads to. */
export function rootOf({ withdrawal, count, path }: WithdrawalProof): string {
  return rootOfRun(count, withdrawal.number, [withdrawalLeaf(withdrawal)], path);
}

/** The parameters of `tw_enqueue`. */
export function signOrder(chain: string, key: Key, ticket: Ticket, nonce: bigint, action: Message) {
  const order = { since: ticket.since, random: ticket.random, signer: key.public, nonce, kind: ENQUEUE, ...action };
  const signature = key.sign("ledger", chain, hexToBytes(tagged("named order", Order, order)));
  return { order: bytesToHex(encode(Order, order)), signature: bytesToHex(signature) };
}

function refuse(why: string): never {
  throw new NodeError(why, "ledger_rejected", null);
}

/** A client's calls of the bridge. `left` gives the time that a call still has. */
export class Teller {
  constructor(
    private readonly nodes: Nodes,
    private readonly verifier: Verifier,
    /** One item of the ledger's state, proved against the latest block. */
    private readonly read: (key: ItemKey, patience: Patience) => Promise<{ block: Block; item?: Item }>,
  ) {}

  async bridge(patience: Patience): Promise<Bridge | null> {
    const { item } = await this.read("bridge", patience);
    return item && "bridge" in item ? item.bridge : null;
  }

  async isWithdrawn(number: number, patience: Patience): Promise<boolean> {
    const { item } = await this.read({ paid: Math.floor(u64.read(number) / PAGE_BITS) }, patience);
    const byte = item && "paid" in item ? hexToBytes(item.paid.bits)[(number % PAGE_BITS) >> 3] : 0;
    return ((byte ?? 0) >> (number % 8)) % 2 === 1;
  }

  async ticket(sender: string, patience: Patience): Promise<Ticket> {
    const { block, item } = await this.read({ account: sender }, patience);
    if (!item || !("account" in item)) refuse("the key has no account, because nobody has paid it yet");
    const random = new DataView(crypto.getRandomValues(new Uint8Array(8)).buffer).getBigUint64(0);
    return { since: item.account.nonce, random, queued: block.queue?.count ?? 0 };
  }

  async enqueue(key: Key, given: Ticket, action: Message, left: () => Patience): Promise<number> {
    const [ticket, payload] = [Ticket.read(given), bytesToHex(action.payload)];
    check(action.payload.length <= MAX_MESSAGE_BYTES, `a message has at most ${MAX_MESSAGE_BYTES} bytes`);
    // The ledger looks for the id before it looks at the nonce, so signing again under another nonce is safe.
    const offer = async (peer: Peer) => {
      for (let [nonce, races] = [ticket.since, 0]; races < MAX_RACES; races++) {
        const answer = await peer.call(
          "tw_enqueue",
          signOrder(this.verifier.chain, key, ticket, nonce, action),
          Enqueued,
        );
        if ("number" in answer) return answer.number;
        nonce = answer.nonce;
      }
      throw new Error("other orders of the key keep taking its nonce");
    };
    const isQueued = async (number: number) => {
      const [shown] = await this.nodes.ask(left(), (peer) => queuedFrom(peer, number, Number.MAX_SAFE_INTEGER, true));
      const isEqual = shown?.sender === key.public && shown.amount === action.amount;
      return isEqual && bytesToHex(shown.payload) === payload && number >= ticket.queued;
    };
    return this.#relay(offer, isQueued, left).catch((cause: unknown) => {
      throw new UnqueuedError(ticket, cause);
    });
  }

  async withdraw(json: unknown, left: () => Patience): Promise<Withdrawal> {
    const proof = WithdrawalProof.read(json);
    const [{ withdrawal }, root] = [proof, rootOf(proof)];
    if (await this.isWithdrawn(withdrawal.number, left()))
      refuse(`withdrawal ${withdrawal.number} has been paid already`);
    // The ledger records only the number, so this alone shows that the payment has the proof's receiver and amount.
    const { payable, stopped } = (await this.bridge(left())) ?? refuse("the chain has no attesters");
    if (stopped) refuse("withdrawals are stopped by a dispute or a vote");
    if (payable?.withdrawals_root !== root || payable.count !== proof.count)
      refuse(`the proof does not lead to the result that is payable now, which has ${payable?.count ?? 0} withdrawals`);
    const params = { proof: bytesToHex(encode(WithdrawalProof, proof)) };
    const isPaid = () => this.isWithdrawn(withdrawal.number, left());
    await this.#relay((peer) => peer.call("tw_withdraw", params, bool), isPaid, left);
    return withdrawal;
  }

  /** Offers something to the ledger through node after node, until a block proves a node's answer or all refuse it. */
  async #relay<T>(offer: (peer: Peer) => Promise<T>, isProved: (answer: T) => Promise<boolean>, left: () => Patience) {
    const pauseMs = Math.min(this.verifier.genesis.block_ms / 4, 2000);
    const { signal = new AbortController().signal } = left();
    for (; left().timeoutMs > 0; await sleep(pauseMs, signal)) {
      const answer = await this.nodes.ask(left(), offer);
      if (await isProved(answer)) return answer;
      // A node may drop what it says that it has passed on.
      this.nodes.demote(this.nodes.first);
    }
    throw new NoAnswerError(new Map([[this.nodes.first, new Error("no block shows it yet")]]));
  }
}
