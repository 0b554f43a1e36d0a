# A reading of the safety code against its libraries

## Why read it

The simulator and the fuzzers send what someone thought of. This reading asked two other questions: what can a peer choose
that the code takes as fixed, and what does the code assume of a library that the library does not say? It covered all of
`rules`, `protocol`, `settle` and `relay`; the driver and lanes of `node`; the write, recovery and view of `store`; the
Raft storage, rejoining, uploads and replica links of `ledger`; batches, slashing and the registry in `inbox`; and the
handshake, sessions and reassembly of `net`. It did not cover the rest of `inbox`, `ledger-client`, most of `api`, or the
store's index files.

## What was wrong

The tests of the first five failed before their fixes. They are in `rules/tests/formats/damage.rs` and
`protocol/src/gateway/tests.rs`; that of the last is in `api/tests/api/calls.rs`.

| Bug | Effect | Fix |
| --- | --- | --- |
| A promise was taken to be on its certificate's own fragment only if the leader's two signatures were equal. Ed25519 signing is deterministic only by convention. | A leader could send a fragment and its certificate under two valid signatures. Promises read from an honest node's log then failed to verify, and the leader had committed no offence. The TypeScript client had the same rule; the Python audit did not. | Compare the headers, and check both signatures |
| After one probe, a leader could name gaps without limit. | 100 messages of 25 bytes drew 100 MB of output in one turn. | Each probe pays for two windows, 4 MiB |
| A collector trusted the origins' runs not to overlap. | A fragment's ids sent up to 256 times. | Overlapping runs are dropped |
| The status named the highest wish of any peer as the slot to sign off. | One liar could have operators sign off slot 2^64 − 1. | Only wishes that the clock or three peers bear out |
| "Current" was `lag < 1 s`, and "closed" was `lag > 1 s`. | At exactly 1 s a repeat of a saved transaction was queued, to be refused as expired later, against promise 8. | One predicate |
| A sign-off took any slot, and is kept for good. | After a typing error at a quorum, no later takeover would wait for witnesses. | Refused beyond 17 slots ahead of the clock |

No index, range, subtraction or `expect` in `rules`, `protocol`, `relay` or the reassembly was found that a message can make fail.

## Assumptions that held

| Library | Assumption | Where it was confirmed |
| --- | --- | --- |
| ed25519-zebra 5.0.1, commonware-cryptography-curve25519 2026.10.0 | Single and batch checks accept the same signatures | All four paths require a canonical `s` and multiply by the cofactor. Zebra weights a batch with 128 random bits. |
| borsh 1.9.0 | A claimed length allocates little | 4 KiB ahead for a list; 1 MiB for bytes, then doubling only as they arrive. No message type is recursive. The damage tests show that what decodes encodes to the same bytes. |
| snow 0.10.3 | A forged welcome does not spoil a handshake | `read_message` restores its state on an error. The dialler compares the identity that answers with the one that it called. |
| snow, ring 0.17 | No nonce is used twice under a key | The raw split gives each direction its own key, and each handshake has fresh ephemeral keys. One function seals; it counts up, and stops at 2^31. Repairs are sealed anew. |
| openraft 0.10.2 | Writes are applied in order, a vote is durable on return, appended entries are readable on return and durable at the callback, and the log has no hole | Its `RaftLogStorage` contract. The journal queues under the lock of its image, and has one writer. |
| Linux | A failed `fdatasync` may have dropped the data | The store writes everything unsynced again, and the Raft journal refuses appends until it is written anew. Both sync the folder after creating or renaming a file, before any sync is reported. |

## Left as it is

- A liar can still raise the slot that the status names by up to 17. A slot that runs after it has been signed off can be
  taken over by any quorum of seals, without five of its witnesses.
- After a failed write, a ledger replica still reports entries that are only in its memory to a peer that is rejoining.
  That can delay an election until the replica's disk works again. It cannot lose an entry.
- The Raft journal does not store the committed index, so a restarted replica's state goes back to its snapshot until it
  hears from a leader. Its highest signed block comes from the archive.
- A witness that collects can overstate how far the leader has taken a stream. That costs the gateway time only.
- A search for repeated code found one real pair, the five lines of `Lengths::at` in `store` and `client`. Neither crate
  depends on the other, and one type is a wire format.

# A second reading: the ledger's storage and rejoining, the store's recovery, the handshake and the code

This one read all of `ledger` against openraft 0.10.2 (its start-up, vote handling, configuration notes and FAQ), then
`ledger-client`, the store's flusher, recovery, indexes and pruning, the handshake, and both erasure codes.

## What was wrong

Both were found by reasoning. Neither was seen in a run.

**A blank replica of five trusted three answers.** The argument was that any majority it had belonged to contains one of those
three. That covers majorities that are complete. openraft keeps a follower's matched index until that follower answers with
a conflict, so one can be completed later:

1. Leader A sends entry 10 to B, and B acknowledges it.
2. B loses its disk and restarts. It cannot reach A, and hears 9 from C, D and E.
3. C receives entry 10. A counts A, B and C, and commits it.
4. A dies. B, D and E elect D, which lacks the entry.

A vote that B gave to a paused candidate does the same harm. Three replicas were never affected, since there the rule
already meant everyone.

| option | verdict |
| --- | --- |
| also hear the leader of the highest vote | Mends the entry, and not the vote for a candidate that nobody else has heard of yet. |
| number each start, and have leaders discard answers of earlier ones | Complete, but openraft's progress and vote counts cannot be told to forget. |
| hear everyone (chosen) | One condition fewer than before. A blank replica now waits while another is down, with the other three still working. |

**A user's bytes could pass for a journal frame.** After a bad frame, recovery searched the rest of the file for a good one,
to tell damage from a torn last write. An empty frame takes 16 bytes, and a transfer carries 32 that its sender chooses. Torn
in such an entry, a replica would have started blank; a power cut that did so to all of them would have stopped the ledger. The
store salts its checksums against this, but a salt here would be a new format. Instead, a frame inside the length that the bad
one claims now counts only if the bad one's checksum fits the bytes before it, which is the mark of a damaged length. A tear that
loses the header and keeps later sectors can still be misread.

A third, smaller: two writes into a new folder of the archive could race, and the second be acknowledged before the first had
synced the folder's parent. They now take turns.

## Assumptions that held

| Library | Assumption | Where it was confirmed |
| --- | --- | --- |
| openraft | A blank former leader may adopt its own committed vote from a peer | `Engine::startup` demotes such a vote in memory, and a refused vote request yields only an uncommitted one |
| openraft | A purge need not be durable, and the committed index need not be stored | `get_initial_state` purges again up to the snapshot. Reads that must be current go through `ReadIndex`; the others serve signed blocks. |
| openraft | A restarted follower keeps its leader's lease | `startup` renews it for a committed vote |
| fec-rs 0.1.0 | Its five code paths compute in one field | The GFNI paths use the affine instruction, not the one with AES's polynomial. `parity_is_the_same_on_every_cpu` holds whichever path runs against plain shifts. |
| `sigcheck`, against ZIP-215 | Its batch and its tables accept what the libraries accept | Read apart from `lanes.rs`: both paths require a canonical `s`, take `y` unreduced and multiply by the cofactor, and each batch draws fresh weights from the thread's secure generator |
| Linux | What a killed process wrote and never synced is not relied on | The store syncs the last segment before it starts, and the Raft journal is written anew |

## Corrected, and left as it is

- The first reading says that a forged welcome does not spoil a handshake. That holds for garbage. Someone on the path can
  make one that Noise accepts and the identity check refuses, and that dial is then lost until it expires. They could as well drop it.
- A replica's floor can be an uncommitted entry that one other replica holds. If that one dies before sending it, the other two
  elect nobody until it returns. It costs time only.

# A third reading: outlines, paced writes, sign-offs, admission, and tests that changed after a failure

The code was read at `d3a7e2c`. A test that is changed after it fails may pass because it now asks less, so each such change
was held against what it asked before.

## What was wrong

**One liar could stall the other gateways with outlines.** A gateway took an outline for any future slot that its sender
leads, kept it until that slot had run, and looked up all of its references again on every turn. A unit test sent 512 tiny
copies and 64 outlines of 5,000 references, the last of them to a missing piece. All passed the message checks, and each turn
then took 240 to 320 ms of CPU. One header serves for all 64, so there is no proof against the sender. The simulator cannot see
this, since its turns take a set time. It is fixed in `26a8e4d` ([bodies.md](bodies.md)).

**Promise 3 says less than the ledger does.** A `signed_off` proof also convicts a witness whose disk is whole and who was only
out of reach. It asks only that the final opening lacks the witness's seal, and the next leader chooses the seals. What protects a
witness that is up is that the others pass its report on.

## Changed tests

| Change | As strict? | What was done |
| --- | --- | --- |
| The oracle skipped the order of connections in any run that lost a saved fragment, and one test dropped those violations too | No: the promise exempts only the transactions that lost | Only those are exempt now |
| The oracle excused every saved fragment lost in a signed-off slot | It was always looser than the promise | It no longer does if a holder stayed honest and free of faults. With both changes, 240 plans of lost disks pass; they lose 84 saved fragments. |
| The congestion test allowed any threshold from 130 ms to 1 s | No: the old one held it to the microsecond | It does again |
| The test of repeats went from 100-fold growth in 30 trips to 20-fold in 40, and from 3 trips to shrink to 20 | No, but it follows a growth that was slowed on purpose | Left |
| False copiers are drawn from 20 gateways | Yes | The same plans give 21 lacking copies with liars and none without |
| The oracle counts receipts that a liar keeps to itself | Yes: they are real signatures, and each fragment that they save must settle or be excused | Left |
| The lab writes unsynced appends at once and cuts them off at the next start | Yes for a power loss and for a kill, by reading | Left |

The lab's change has two side effects. A snapshot or a twin copies the unsynced appends without their mark, so a restored backup
is up to a second newer. And damage done to a node that is down from a power loss can be cut off with the appends.

## What held, by reading

| Question | Why not |
| --- | --- |
| Can an outline get a receipt for an unchecked signature or a repeat? | Copies and the outline's own entries are checked with their messages, and the fragment is built from those bytes. Expiry and repeats are checked as for any other. |
| Can a paced write report a sync early, or never? | The request and the journal's end are taken under one lock, a request always wakes the writer, and it is kept across a failed write. |
| Can a transaction refused before its signature check be ordered? | It is taken out before the hand-over. One that is waiting is never refused. A repeat of one that is saved, but not yet in the gateway's own log, can be; the API allows that. |
| Can the gatherer reorder a connection? | One thread reads, checks and submits each round in turn, into one queue. |

## Six liar seeds that did not resume

Traced on `92274c2`, with the test bench as it was before `9ce8723` and `9bfd685`.

| Seed | Why the chain waited | Verdict |
| --- | --- | --- |
| 1006081, 1026077, 1026963 | Of 8 gateways, two had no record of the slot and its leader hid its seal: five seals, and a quorum is six. | Right to wait. The promises said that it goes on, and now list the case. |
| 1024034 | Of slot 8's witnesses, 4 and 9 had no record, 2 hid its seal, and 3 and 6 had restarted: four heard, two of them steady. | The same |
| 1032191 | Three of 8 were convicted, restarted gateways sat out to slot 10, and the lookahead was 4 slots. The chain took slot 19 once it was published. | Right to wait, and now listed. The leaders of slots 11 to 18 were not recomputed. |
| 1007794 | Each attempt ended as late seals became possible. | A real flaw, fixed in `92274c2`. The gap is still 9.7 s, 5.7 s of it after the last fault. |

**The changed bench asks less than the promises.** A liar stops hiding after 3 s of any stall, whether or not the honest seals
would have been enough. So it forgives the flaw of seed 1007794: that seed passed with the bench's change alone, and no test
guards the fix. The liar should give in only when the walk cannot succeed without it.

**The fix is partial, by reading.** A wish is never below the clock's slot, so an attempt at that slot ends after 2 s whatever its
timeout, and that is the grace period. Seed 1024034 shows it: slots 11 to 14 are sealed 2.0 s apart. While each armed slot needs late
seals, such attempts can all fail. No run has been seen to stall for this reason alone.

In `26a8e4d` a full queue drops the outline of the furthest slot, and one for a past slot is kept until the next tick. So a past leader
can crowd out the running one's outlines, and the witness then sends no complaint. That costs time only.

# A fourth reading: task lifetimes, the clients, and the build lists

This one read the rest of `inbox`, `ledger-client` and `client`, the commands, and the lab's faults and checks, and read
`ledger` again for what happens to work whose caller has gone. Of `api` it read only the `select!` loops and the claims, and
of `sigcheck` only the hashing and the key tables.

## What was wrong

| Wrong assumption | Effect | Fix |
| --- | --- | --- |
| `Raft::shutdown` stops the state machine. In openraft 0.10.2 it joins only the core task, and the worker drains its queue. | After a disk error, a worker that was held up in a write applied its entries again, to the state of the next Raft node. An old seal is then due again, so the replica's blocks parted from its peers'. `a_write_that_outlasts_a_restart_of_raft_applies_nothing_twice` showed it at block 27. | Raft starts again only once the machine and its snapshot builders are gone |
| Dropping the future of `spawn_blocking` ends the work. | A client that hung up gave back its turn while its check ran on, so checks of 8 MiB could queue without limit, ahead of the archive's writes. Found by reading; no test. | The check holds the turn |
| A rename is durable once the file is synced. | A power cut could undo the note that stops a second `init` of a wiped node. No test: the fault disk does not lose renames. | `Disk::replace`, which syncs the folder |
| A wrapper inherits what it does not override. | In runs with liars, the lab's gateways took the defaults of `Machine`: they did not screen, and gathered for 0 µs. | The trait has no defaults |

The floor and the torn header that the second reading left are mended too ([ledger.md](ledger.md)).

## Assumptions that held

| Library | Assumption | How it was confirmed |
| --- | --- | --- |
| tokio | No `select!` in `api`, `settle` or `node` drops half a message | Each branch is a channel, a join, a timer, a signal or a WebSocket read, or it ends the task. A ledger link whose read times out is never used again. |
| aws-lc-rs | No AES-GCM nonce repeats | One function seals, and it counts before it writes |
| commonware-cryptography | Hashing many messages at once keeps their order | Tested against the definition, on the processor that runs the test only |
| postcard | `from_bytes` ignores trailing bytes, and `take_from_bytes` returns them | Its source; the folders of 0.1.0 open |
| hyper-util | A connection error means that the gateway never saw the transaction | It retries only a request that it had not begun to write |
| systemd 252 | The unit is valid, and its filter allows what a node does | `systemd-analyze verify` passes. All 84 system calls of a traced `demo` are in `@system-service`. It has still not run under systemd. |

## Left as it is

- If the folder's sync fails after an archive file's rename, a later write of the same bytes is skipped. A power cut could
  then lose the file, and the scan after the start fetches it again.
- `describe` and the ledger each check `HOST:PORT`, and the first allows more characters. Making them one would refuse
  descriptors that work today.

## Faults of other systems, and their tests here

| Fault | Test |
| --- | --- |
| The last fragments miss the sealed block | `sim::a_calm_cluster_hands_over_cleanly_and_every_promise_across_a_slot_end_settles` |
| A new leader is too far behind to start | `sim::a_successor_takes_over_whether_it_has_missed_one_fragment_or_the_whole_slot` |
| A leader is up but useless | `sim::a_leader_that_is_up_but_cannot_be_heard_or_cannot_write_is_passed` |
| Leadership circles among dead nodes | `sim::several_leaders_known_to_be_dead_cost_no_gap` |
| A stalled write's retry is refused as a duplicate | `sim::a_stalled_disk_delays_receipts_and_nothing_else` |
| A node stops just before its turn | `tidewater::a_rolling_restart_under_load_loses_nothing` |
| A restart at a handoff, with no peers | `sim::a_leader_that_restarts_at_its_handoff_with_no_peer_in_reach_rejoins_later` |
| Late blocks change the schedule | `sim::the_set_changes_at_a_boundary_while_the_ledger_stalls` |
| A missing block gives a zero seed | `inbox::epochs_are_contiguous_and_one_covers_a_stall`, `inbox::the_seed_depends_on_the_ledgers_entropy_and_on_nothing_that_gateways_do` |
| A bad forced transaction | There are none. The nearest is `sim::no_witness_signs_for_contraband_and_false_copies_only_cost_time`. |
| Ledger timeouts and refused batches | `ledger::bad_batches_are_refused_and_leave_nothing_behind`, `settle::a_proof_outlasts_a_stopped_ledger_and_reaches_every_node` |
| A gap or a replay on switching sources | `api::a_subscription_follows_the_log_through_crashes_and_forks` |
| A slot arrives before its parent; a stale node looks healthy | `protocol::a_slot_that_arrives_before_its_parent_waits_for_it_and_the_gap_shows` |
| The answer passes before its sender listens | `protocol::a_repeat_of_a_saved_transaction_is_answered_at_once_however_far_the_gateway_lags` |
| Self-reports and repeated slashing | `inbox::a_gateway_is_punished_once_whatever_is_replayed` |
| Leaving to escape | `inbox::leaving_at_once_is_no_escape` |
| Two processes with one key | `sim::a_twin_is_slashed_if_both_of_its_processes_lead` |
| Oversized and repeated messages | `sim::junk_from_every_node_changes_nothing`, `net::unfinished_messages_are_bounded_and_freed` |
| Posting falls behind | `protocol::without_the_ledger_a_gateway_refuses_past_its_backlog_limit_and_the_end_of_the_schedule`, `settle::leaders_post_what_is_final_and_drain_a_backlog` |

# A fifth reading: what changed after `ff7fb23`

This one read the changes to `ledger`, `inbox`, `rules`, `protocol`, `net` and `settle`, and the relay's look back and budget of requests.
It also read the lab's figures, and about half of `api` and `node`.

## What was wrong

| Flaw | Effect | Fix |
| --- | --- | --- |
| A follower's page booked its time before it waited | One that hung up kept its booking, so retries could push every follower's wait out without bound | A page books its time when its turn comes |
| Any lost promise of the slot convicted a restarted seal | See [slashing.md](slashing.md) | `lost_by_seal` |

## What held, by reading

- **A replica that copies the highest log.** It hears a majority, so it hears a holder of each committed entry. A copy has no gap after its
  snapshot, since openraft purges only once that snapshot is stored.
- **The seed's choice.** It depends on the ledger's entropy, the earlier duties and who is slashed, which are all fixed before a gateway can
  see the result. With version 1 there is one round and no spacing, which gives the old duties.
- **`relies_on`.** Each piece that leaves anything out names its fragments, and a new stream starts at offset 0, so no hole goes unnamed.

## Left as it is

- A transaction that is sent again while its saved fragment is on its way, and whose fragment then loses, takes the place of the second
  sending. Promise 7 covers only those sent once.
- A replica takes a client's word for its key, so a follower that names none, or a gateway's, is not paced.
- The `replica` fuzz target decodes Raft's messages and commands, and does not run them. Replicas trust each other.
