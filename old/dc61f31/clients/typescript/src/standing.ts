import { check, NoAnswerError, NodeError } from "./errors.js";
import { Progress } from "./formats.js";
import { endOf, isLater, outruns, reaches } from "./fragment.js";
import type { Nodes, Patience } from "./nodes.js";
import type { Peer } from "./peer.js";
import { type Preconfirmation, preconfirmation } from "./preconfirmation.js";

/**
 * Holds a promise against what all nodes can prove, since one that is cut off keeps a promise that has lost. Gives the
 * transaction's best promise, or null if this one has lost and the node that proves it shows no other.
 */
export async function standing(
  nodes: Nodes,
  patience: () => Patience,
  held: Preconfirmation,
): Promise<Preconfirmation | null> {
  if (reaches(held.level, "final")) return held;
  const better = await nodes
    .ask({ ...patience(), hedgeMs: 0, once: true }, (peer) => verdict(peer, held))
    .catch((error: unknown) => {
      if (error instanceof NoAnswerError) return held;
      throw error;
    });
  return better && better !== held ? standing(nodes, patience, better) : better;
}

/** A final promise, one of a later slot, or null if `held` has lost. Throws if the node proves none of these. */
export async function verdict(peer: Peer, held: Preconfirmation): Promise<Preconfirmation | null> {
  const { promise, checkpoint } = await peer.call("tw_outcome", { id: held.id }, Progress);
  if (promise) {
    check(promise.id === held.id, "the promise is for another transaction");
    const other = await peer.verify((verifier) => preconfirmation(verifier, promise));
    if (reaches(other.level, "final") || (other.slot > held.slot && reaches(other.level, "saved"))) return other;
  }
  const [end, fragment] = [checkpoint.header.header, held.evidence.fragment.header];
  const winner = isLater(fragment, end) ? null : await peer.promiseAt(held.index, "final");
  if (winner) return winner.id === held.id ? preconfirmation(peer.verifier, winner) : null;
  // Below its end the final log has an entry, which may be this transaction's, so the node must show that.
  if (!outruns(end, fragment) || held.index < endOf(end))
    throw new NodeError("its final log has not come that far", "unknown", 0);
  await peer.verify((verifier) => verifier.checkpoint(checkpoint));
  return null;
}
