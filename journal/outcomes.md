# Did my payment go through?

## The problem

A settled transaction was sent again to a gateway with a new disk, and to one with a small window. Both refused it as
`expired`, and `tw_lookup` gave null, exactly as for one that was never ordered. Its sender would sign again and pay twice.
The protocol forgets an id at its expiry, and the API took a miss in whatever log the node held for absence.

A gateway also denied its own answers. It answers from a collector's certificate, before the relay brings it the fragment. Among 24
gateways on one machine, `tw_lookup` gave null right after "saved" in 40 tries of 60. It now does in none.

## Who settles it

| Option | For | Against |
| --- | --- | --- |
| An index of all ids on the ledger, with proofs of absence | a short proof | 110 GB of ids a day at peak, in the ledger's state; and old chains have none |
| The node searches the ledger and gives its verdict | one round trip for the client | nothing to verify; a stranger's call of 100 bytes makes the node read 550 MB |
| **The client reads the slots itself** | no new evidence, no trust, and the limits on reads apply as they are | 550 MB at peak, for the rare client that has no promise |
| The same, with pages of ids alone | 84 MB at peak | a second kind of page in every client |

The sizes are arithmetic: 33 slots of 80,000 transactions, each of 207 bytes or an id of 32. Only the third option was built.
A transaction's expiry bounds the search, which is why no index is needed. Pages of ids are the next step if the cost matters.

A saved promise does not settle the question, since a node could show one from a branch that has lost. The clients wait for final.

## Keeping old programs working

A new refusal code would not decode in the old Rust client or on its binary stream. "I cannot tell" is therefore the existing
`unknown`, with no retry time. The old TypeScript client refuses a promise with an unknown field, so `tw_lookup` keeps its
shape, and stages come from a new call.

A quiet subscription reports finality as an update with no entries. A new kind of update would have broken every loop that
takes whatever is not a rewind for entries, as the guide's example did.

## Remembering answers and stages

A table by id would cost the saving path a hash insertion and a removal for each transaction. The gateway appends to a list
instead, and the rare lookup searches it, off the lock. Saved answers are kept apart from the stages, by fragment, until the final
log passes them, so that a flood of submissions cannot push one out.
