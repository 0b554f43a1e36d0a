export {
  isPayable,
  proveWithdrawal,
  type Ticket,
  type Withdrawal,
  withdrawalLeaf,
  type WithdrawalProof,
} from "./bridge.js";
export { type CallOptions, Client, type EnqueueOptions, type SendOptions } from "./client.js";
export { Key } from "./crypto.js";
export {
  BrokenPromiseError,
  ExpiredError,
  InvalidError,
  NoAnswerError,
  NodeError,
  UnconfirmedError,
  UnknownRulesError,
  UnqueuedError,
} from "./errors.js";
export { verifyEthereumPreconfirmation } from "./ethereum.js";
export { LostCursorError } from "./feed/lost.js";
export type { FeedOptions } from "./feed/reader.js";
export type { FeedEvent } from "./feed/track.js";
export type { Bridge, Evidence, Genesis, Item, ItemKey, Level, Member, Query, StageTime, Status } from "./formats.js";
export type { Fate } from "./ledger.js";
export { Run as MerkleRun } from "./merkle.js";
export type { OrderedSender } from "./ordered.js";
export type { Outcome } from "./outcome.js";
export { type Preconfirmation, verifyPreconfirmation } from "./preconfirmation.js";
export type { AsOf } from "./recency.js";
export type { SubscribeOptions, Update } from "./subscription.js";
export {
  MAX_PAYLOAD_BYTES,
  parseTransaction,
  type Predecessor,
  signTransaction,
  type Transaction,
} from "./transaction.js";
export { type Entry, Verifier } from "./verifier.js";
