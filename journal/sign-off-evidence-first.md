# A sign-off goes by evidence, and people give up what is lost

Up to version 5, [a timer and a credit](sign-off-holes.md) decided how long a sign-off waited for a holder. The promise was changed five times to fit them, and a final entry was still lost on a slow line.
A certificate with no notice held nothing up at all. The options below were argued, and only the chosen ones built.

## The rule of version 6

The ledger fixes no floor below a certificate or a receipt on its board. Only a quorum's further order, which names the last fragment, ends that wait. The credit, the minute for an upload, the repeated notice
and the restart of the grace period no longer apply. They stay in the code, since older chains and their logs need them.

| Question | Answer | What lost, and why |
| --- | --- | --- |
| Does a certificate count if no node offers its fragments? | Yes. | Waiting only for offers needs fewer orders, but drops a known entry whose holder is only restarting. |
| And one for empty fragments? | Only a checkpoint, or with an offer. | A leader shows its empty fragments' receipts before the relay brings them. Many sign-offs would need two orders, to lose nothing. |
| Does one witness's receipt count? | Yes, since a user may hold the certificate. | Keeping the credit for those alone keeps two mechanisms. The price is that a lying witness can force the second order. |
| Can the first order give up what is known by then? | No. | A script would then give up an upload that is under way. |
| What does the second order name? | A position, which may lie beyond what is missing. | With an exact one, a liar forces a new round for each receipt that it has held back. An index cannot name an empty final fragment. |
| When does evidence count? | From the first operator's order. | From the quorum's, a slow line has 6 s to read the board and answer. At any time, anyone could fill the replicas' logs on a running chain. |

A node sends all its notices before any fragment, and gives one for every tail. It used to finish its final log first, and to give none for under 16 KB. It also ignored a board that was ahead of its schedule, and so
waited for epochs on the same slow line. Those three changes serve every version.

## What is left to a timer

An entry of which the ledger has heard nothing 6 s after the quorum's order is dropped. Its holder looks like one that is destroyed, and every node in reach sees the same as if the entry had never been saved.

## Costs

- A sign-off that loses a known entry takes a second round of orders. Under load that is the usual case, since the gateways that answered users have certificates.
- The board and the ledger's snapshot have a longer layout while something is missing or given up. Programs before version 6 cannot read that board.

## Changes to the tests

Four tests of the inbox describe the timers, and now name version 5. The simulator's operators give up what has been missing for 3 s, which is within the old grace period, so no deadline moved.
Its checker now also fails a run in which a sign-off drops a certified entry that nobody gave up.
