# A second reading of standing in and dealing

## The problem

Only their author had read `Borrow`, `Lend`, `Offer`, `Parity`, `Deal` and `Pass`. The simulator gave no node a line's rate, so no leader
ever dealt there, and it dropped what witnesses gathered. Each message was read for what one liar, a restart, a duplicate or a reordering can do.

## What it found

None gives a wrong answer or a panic: all that these messages bring is checked against the leader's signed root. The faults are in what they cost. The simulator
cannot see those, since its turns take a set time and its lines never fill. Each row but the last has a unit test that failed before its fix. The times are estimates.

| One liar could | Fix |
| --- | --- |
| As the running or a coming leader, deal without end. Each witness sends nine times what it gets, on the line that other slots and the takeover need. | A witness passes on 7 MiB beyond what is saved, or 0.5 s of its line if that is less. |
| As a witness, offer 256 pieces of its own stream in 28 KB. The honest leader checks each voucher in its turn, so 2 MB/s would take all of its time. | One check a millisecond for each gateway, with 32 in hand. An honest one sends a piece every 1.5 ms at most, until its pieces are full. |
| As a leader, name made-up gateways in an outline and lend their pieces itself. Each got a table of its own, without limit. | Only witnesses lend, and only for real gateways. |
| As a leader, repeat an outline of 200 bytes, and have up to 90 KB mended and its signatures checked again in the witness's turn. | Parity is used once. |
| Borrow one stretch 256 times in one message, for 131,000 steps. A large honest request also marked as lent what did not fit its answer. | A request looks at 256 pieces in all. |
| (No liar.) Two messages with a shard in common, as payloads of zeros give, left the second unbuilt behind an unfinished first. | The newest list is tried. |
| As a leader, make one piece part of 128 outlines, so that each arrival was tried on all. | It is tried on the first that needs it. |

Two costs are left. A lying witness can ask the leader twice for all of each outlined fragment, which is twice the log's rate on the leader's line.
And a lying leader with a lying witness can make each `Lend` search 128 outlines of 256 shares for each of its pieces.

## Claims for a hidden slot

A `denied_arm` proof needs the lost slot's arming votes. They lived only in memory, from the checkpoint that passed the slot over until the claim, which waits for the ledger.

| Option | Verdict |
| --- | --- |
| Store them when a promise becomes a suspect | A crash between the checkpoint and the next review, 250 ms later, still loses them. |
| Put them in each stored promise | 5 KB for each fragment, and a promise often comes before the opening does. |
| A second file for each slot | Twice the files to create and delete, on the journal's disk. |
| **One record in the slot's file of promises, once its opening is saved** | Chosen. It begins with a slot that no promise has, so older files read as before. |

A gateway that answered from a collector's word, and never got the slot's opening, still has no votes to show.

## Changed tests

| Test | As strict? |
| --- | --- |
| The transport's spreading tests | No for cost, and more so for delay. Under bursts an urgent message may take 10.5 datagrams, up from 2, and its p99 is 20 ms, down from 32. Light messages may lose 500 of 5,000, up from 50, since witnesses now mend those. Both follow the design, so the old ceilings cannot be met. |
| The budget's plain datagrams | Yes. The same assertion, 10 ms later on its clock. |
| Ceilings of the short simulations | The same trade, made inside the merge 511fc9d. Packets rose from 20,000 to 26,000 a second, and with loss from 43,500 to 72,000. The p99 fell from 39 to 33.5 ms, and from 47.5 to 34. |
| `clocks`: one or two further takeovers, where it was two | Yes. It still needs one and forbids a third, and now in each run. |
| `witnesses`: 12 of 48 seeds, where it was 6 of 24; the dead are named | Yes. |
| The relay's simulated tests | Yes. One case with a takeover has a lag of its own, and the others keep 90 ms. |
| The ledger's, which start all three replicas | Yes. The leader comes back with an empty disk, so the other two must still hold everything. |
| The audit's `no_censorship` | Slightly less. A refusal may be dated one slot later, unless a promise of a later slot came before it. |
| The audit's `slots_keep_time` | Less, only after a quorum has started on fast clocks, which no design can tell from an outage. |
| The audit's `honest_unharmed` | More: absence no longer excuses a slashing, and charges are checked. |
| The lab's hog on narrow lines | Yes. Its least rate is now held in virtual time, and its ceiling in both. |
| `victims`, with `sign-off --yes` | Yes. Only its set-up changed. |
