# The formats of version 5

Up to 0.3.0 a chain kept the formats of its genesis for ever. Version 5 is the first that a running chain can adopt
([how](rules-by-epoch.md)), and every change of signed data on the way to 0.4.0 shares it, so that operators and the authors of
clients act once. This page has the plan for all of them: what was built, what was only planned, and the rule that each must keep.
They may change until 0.4.0 is released.

## Three kinds of format

| Kind | Examples | May change |
| --- | --- | --- |
| What clients verify | transactions, headers, epochs, blocks, openings, state items | only in slots of version 5, or in blocks once the settled log has reached one |
| What replicas store and replay | commands, snapshots, a block's record | by appended variants and appended state, on chains of any version |
| What only travels | messages between nodes, requests to the ledger | freely, since the step to 0.4.0 stops every node once |

Most fixes turned out to need only the second and third kinds, so they reach old chains without an adoption.

## How a structure gains a field

Journals, proofs and the ledger's archive hold headers, epochs and blocks with no version beside them, and old signatures cover their
bytes. So an old value must keep its bytes, and a reader must tell the layouts apart with no schedule at hand.

| Option | Verdict |
| --- | --- |
| Decode by the slot's rules | Every decoder would need the schedule, and a node forgets old epochs. An epoch would need itself. |
| A second type for each, in an enum | Dozens of places build or match a header, and each would get two arms. The enum's tag also changes old bytes. |
| Fields at the end, read if bytes are left | Fails inside a list, or any other structure. |
| The top bit of the first number | No extra byte, but the wild liar and the fuzzers put any number there, which then does not read back. |
| **A mark that no old value has** | Chosen. |

`Epoch`, `Block` and `Opening` get eight bytes `ff` in front: no epoch number, height or count of votes is that large, and they are rare
enough for eight bytes not to matter. A header travels with every answer, so it uses a spare bit of its `closing` byte. A value that
uses no new field has the old layout, and the other encoding of it is refused. The Rust types just gained fields, whose zero or
`None` means the old layout. So `Fragment::sign` and the tests that call it did not change.

## Built

| Change | Format | Needs version 5 |
| --- | --- | --- |
| Rules and settings by epoch | `Epoch.terms`: version, stake, lookahead, claim window, and bytes for later settings | yes |
| Votes and readiness | the order `Adopt`, and a signed word from each node | no: they are how a chain gets there |
| Time | `Header.time_ms` | yes |
| Ledger height | `Header.ledger_height`, and `Opening.block` when it rises | yes |
| Queued messages | the order `Enqueue`, `Block.queue`, and the messages in the block's record | yes |
| A transaction's [predecessor](predecessors.md) | transaction version 2 | yes |
| [Sign-off on the ledger](sign-off-on-the-ledger.md) | the board's commands. Seals keep their layout, and a seal counts only below its own slot. | only to keep what a witness with no record reports, or the next leader [passes on](sign-off-holes.md), which changes the walk |
| Postings by hash | pieces named by their hash, and one small signed posting. Only replicas check those, and blocks still commit to headers. | no |
| [Moves](moves.md) | an incarnation number on the ledger | no |
| Claims | `GatewayClaims`, `Charge`, and the proof `hidden_slot` | no: state items keep their layout |

### Time

The rule is that a header's time is at least its parent's, and at most the later of its parent's and its slot's scheduled end. The second
half needs no parent: slots never fall, so by induction the parent's time is within the child's bound too. So a lone header can be
checked, and "never falls" is one more clause of `follows`. That clause gives the rest for free. A fragment whose time falls connects to
nothing, so no witness signs it and no takeover adopts it, and inside a slot the two headers convict their leader.

A header may leave the time out under version 5. That is the same as time 0, so it is valid only until the first honest leader has signed.
Requiring it would have added a rule and no guarantee: a liar could name 1.

A liar can hold the time still for its turn, or move it to its slot's end. That is 2 s ahead of the clock as a rule, and 34 s after failures
have let slots start early. Honest leaders then repeat that time until the clock has caught up.

### Ledger height

The first plan had the height in the opening alone. Two things moved it into every header:

- "Never falls" needs the parent's height. After a takeover the parent is in mid-slot, and a witness that has skipped ahead has
  only that header, not its opening.
- A reader would need the whole opening to check its hash: 3 KB after a clean handoff among 64 gateways, and up to 2 MiB after a takeover.

The two numbers add 16 bytes to a header's 90, or to the 635 of a certificate with seven receipts. An offset from the slot's end in four bytes
and a height in four would save 8 of them, but the time could not be read without the genesis, and short blocks use up 32 bits in 13 years.

An opening has a block exactly if it raises the height. If each had to carry one, a leader that is behind on the ledger could not open.

### Queued messages

A block commits to the whole queue by a count and a hash chain. A Merkle root would prove one message, but readers take all of them in order,
and a chain lets them check any run between two blocks. A message has at most 1,024 bytes and a block at most 256, so a block's record grows
by under 280 KB. The messages live in that record, and not in the state, which must stay small. They are then healed and scrubbed with it.

The fee is the least balance, a ten-thousandth of the stake, and is burnt. Filling every block of a day to keep others out costs 184 stakes.
Deposits go to the account of the key of 32 zero bytes, which has small order and so can give no order. A sixth total would have changed
the layout of an item that every state answer can have as a neighbour.

## What became of the plans

**The feed.** It needs no further format. A slot's messages are those of the blocks above the last slot's height and up to its own.

**Arming votes' lists.** `ArmVote` and `Seal` each have a marked layout with `benched`: see [benched witnesses](benched-witnesses.md). The plan had a list of the admitted in every vote, and a new proof for two votes
with different lists. Listing the others keeps the old bytes while nobody is dead, and the proof is needless, since a seal must admit whatever any of its signer's votes did. The plan's `ledger_height` in a vote was not built.

**Owners' keys and replaced node keys** were planned here, with a key for each epoch. [As built](owners.md) they need no format and no version.

Readiness is signed by the node's key and votes by the owner's, so a stolen node key can delay an adoption and cannot order one.
