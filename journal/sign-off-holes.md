# The holes that the sign-off on the ledger left

[That design](sign-off-on-the-ledger.md) ended with one way to stop the chain, two ways to lose entries, and one simulated run in a hundred that did not resume.
The options below were argued, and only the chosen ones built. Each test that is named fails at `6a11ee57`, unless it says otherwise.

## An order that restarts forgot

A quorum that restarted without the ledger ran in slots that the ledger then signed off. Others dropped those certificates, and the chain stopped once it needed them.

| Where to keep the order | Verdict |
| --- | --- |
| As a seal | A seal beyond a quorum's wish breaks the horizon after a lost disk. |
| As a wish, so that horizons cover it | No new format. But one that restarts before a quorum has synced gets a low horizon, so it takes two rounds. And a raised wish hides an old disk from its peers. |
| A field of the journal's votes | A gateway on an empty folder must write no votes, and after a great loss those are most of the quorum. |
| **A small file beside the journal** (`bd0abe18`) | Works with or without a record. |

Keeping it is half the fix, since a gateway may never have read it. So the ledger counts *halts*, and signs off only on a quorum of them. That costs nothing: an opening needs a quorum that has read the board anyway.
A halt also says that the board has the sender's log. Without that, all could crash between halting and posting, and the floor would lie below the final log.
Answers to a restarted peer include the order, which covers a disk that is lost after its halt.

Tests: the case `chain-stops-after-it-ran-in-slots-that-were-signed-off`, and `gateways_that_restart_without_the_ledger_…`.

## Ten seeds, two causes

Partitions were suspected. But nine seeds (811000248; 820000265, 282, 352, 450; 820001006, 400, 425, 450) have one trace: seven of eleven disks are lost, and one of the other four is about to leave.
Four block any quorum of the eleven, and three block none of the ten. Emptied gateways asked for enough disks in *every* published set before they would stand in for their lost wishes. The statuses
looked only at the running set, and so named too low a slot.

Naming the schedule's end would have mended the seeds, and cost five minutes on a real chain. But a vote beyond a set needs that set's quorum to have wished for it. So sets beyond the highest wish
that is remembered do not matter (`dd1279f1`). If that wish does lie in the smaller set, the statuses now look at it too. Test: `one_sign_off_is_enough_though_…`.

In 820001415 the checker was wrong. A partition ended at 19.84 s, an ordinary takeover opened slot 10 at 20.21 s, and the ledger signed off slot 9 at 20.25 s. The checker counted slot 10's entries as a log
beyond the floor. It now passes over a log whose end is certified above the signed-off slots. Another check demands that such a fragment settles, with no excuse, and so all below it.

Of 2,000 fresh seeds at `8df89698`, one failed (841000438). A partition that hid a quorum's lost disks ended 180 ms before the operators looked, and emptied gateways told of their loss only every 500 ms.
They now do every 100 ms. That only narrows it: operators who look within that time and a trip still need the manual's second sign-off, which the plans give only if the partition covered the first.

## A tail with no certificate

It could enter a walk only in its holder's seal. So it was lost if the holder died after posting, if that was on a copied folder under older rules, or if a lying leader followed a failed attempt.

| Who reports it in the holder's place | Verdict |
| --- | --- |
| Every sealer, before it may name the sign-off | An opening would prove it alone. But each must fetch and store the tail first, and an opening would have 64 copies of its headers. |
| **The next leader; witnesses walk again with the board's tails** (`3b4b3741`) | Needs version 5. No wait for holders is left under it. |
| **Any witness that has its record** | No new format: a seal that reports more than its receipts denies none. Built for older rules. |

The trap was an objection that no leader can meet. "The parent is below a tail" holds for ever if the tail is invalid, too long for a report, or in a slot that the walk finds empty. So a witness repeats the walk with what the leader
could have passed on, and objects only if that comes out higher.

Under older rules a tail is still lost if no witness with a record is left, or the next leader lies. Their openings can carry nothing else.

Tests: `a_sign_off_keeps_the_tail_of_a_holder_that_posts_it_and_dies` and `…_on_a_copied_folder_…`. The lying leader has only `no_opening_may_drop_a_valid_tail_…`, which cannot be built on the old code.

## Large fragments on a slow line

| Option | Verdict |
| --- | --- |
| Post fragments in parts | A part cannot be checked alone, so anyone could prolong the wait for ever. |
| Wait longer whenever a certificate lacks its fragments | That is the usual state of a sign-off. |
| **A small notice first, and 60 s while its tail is missing** | A node that dies or lies after its notice costs that minute: 59 s, measured once. |

The ledger's unit test passed, and the case on real processes (`sign-off-drops-large-fragments-on-a-slow-line`, 400 kbit/s) then showed a worse fault: the chain stood still for all of its 200 s.
The first guess, the limit on a busy replica, changed nothing. A trace showed each request of 120 KB timing out after 0.8 s, while it lay in its sender's own queue. Retries filled the line, and a request that got through now and then
renewed the minute. A client now waits for its answer while its packets are acknowledged (`8df89698`). Keep-alives from the replica were rejected, since it might take its own bytes for a stalled client's progress.

| Program | Final entries replaced | The case took |
| --- | --: | --: |
| `6a11ee57` | 13 of 14 | 24 s |
| With notices | no sign-off | over 200 s |
| With the client's fix too | 0 of 14 | 58 s |

## Fragments that take longer than a minute

| Option | Verdict |
| --- | --- |
| A checkpoint alone forbids the drop | Its bytes may be on no disk, and anyone can show it. The chain would never go on. |
| Wait while bytes arrive | Replicas would have to agree on that, and a part cannot be checked. |
| **The sender repeats its notice, against a credit** (`066aaa24`) | The credit is what 2,000 bytes a second need for the largest request and for all that has come. A liar's cost to the chain rises from one minute to 22. |

That passed its unit test, with an upload of 32 minutes, and changed nothing on real processes. The minute had never been the limit, and the manual's "300 kbit/s" was only arithmetic. With 360 KB in large fragments:

| Program | 100 kbit/s | 64 and 48 | 32 |
| --- | --- | --- | --- |
| Before | not run | not run | lost |
| The final log's notice goes first, and replicas no longer cut a request off at 20 s (`0aa1f838`) | lost | lost | lost |
| A request to the board starts with 3 KiB in flight, not 115 KB (`3c8e150b`) | kept in one run of two | lost | lost |
| That grows only by what is acknowledged, and its connection is not given up meanwhile | kept in four of four | kept at 64; lost at 48 | not run |

Other cells are one run each. The first slow start counted what it had merely written, and so ran away on one quick acknowledgement. At 32 kbit/s the node's own handshakes and probes fill its line: 56 KB were queued before the order was even given. That is a fault of the ledger's transport, and
`sign-off-drops-a-fragment-that-takes-over-a-minute` showed it. No real run is known to have needed a repeated notice.

## Older rules, again

These ways to keep a tail with no certificate before version 5 were argued, and none was built.

| Way | Why not |
| --- | --- |
| A quorum signs a checkpoint on it | Its signers have sealed with a lower floor, so each would be convicted. |
| A witness without a record seals as if it had one | It can then be slashed for a receipt that it has forgotten. |
| The next leader orders the same entries at the same indexes | They expire within a minute. |
| Witnesses refuse every opening that drops it | With no witness left, none can keep it, and the chain stops for good. |
| They refuse one that leaves out a witness in reach with a record | It would stop a lying leader. But the ledger must then strike off such a witness if it does not seal, as it does a holder. It was built later, as told below. |

## A test that pinned nothing

The test for attempts that use up the wait for a holder also passed on release 0.3.0. Of four new plans with four seeds each, one lost saved fragments there, in two seeds: the last holder's disk hangs from the loss
until 2 s after the orders. The same plan with emptied witnesses that stay away, so that no attempt fails, lost none. It is `attempts_that_failed_before_a_sign_off_…`, and passes at `6a11ee57`.

## A full pool

The state already shows each pool's count, so all three verifiers now derive `lost` when it is full (`61fe898d`). That holds only for slots of version 5: the Rust client of 0.3.0 refuses an answer whose fate is not the one that it derives.

## A lying leader under older rules

Since `22703ace` the board lists as *reporters* the witnesses of a kept tail's slot that have halted. Witnesses refuse an opening that drops the tail and lacks a reporter's seal. The trap is again an objection that no
leader can meet. So the ledger strikes off a reporter that does not seal within 4 s, and gateways pass over one whose posted seal denies the tail or cannot be used.

`a_lying_leader_cannot_drop_a_tail_…` fails without the objection. Random plans seldom get there, so 120 directed runs also had witnesses lie, pause or lose power around the sign-off. None had a violation, and nor
had 300 plans of `losses` on older rules. With no witness left that has a record, the tail is still lost until the chain adopts version 5.

## The 22 minutes were no limit

Others' uploads earned credit that a pretender could spend, up to 37 hours for a full board. And each tiny certified fragment started the minute anew at no charge.
The credit is now a token bucket (`22703ace`). It holds 23 minutes, each second of waiting costs one, and each 2,000 certified bytes earn one. Once it is empty, only more of the log delays the sign-off, by about 5 s for a tiny fragment.

Some such delay is a bound. A liar with a true certificate can send all that a slow holder would, but for the last byte. So whoever waits for that holder waits as long for the liar.
The figure is a choice: the largest request at 16 kbit/s. At 32 it would be 12 minutes, and certificates that named their fragments' sizes would cut it further.

## A line that its own handshakes filled

At 32 kbit/s one packet takes 0.3 s. A handshake assumed a round trip of 40 ms, and sent nine packets in 2 s to each of three replicas. Calls gave up after 0.8 s behind those, and each dropped its connection for a new handshake.

| Step, each on top of the last | Notice in time | The same after 8 s of silent replicas |
| --- | --- | --- |
| Before | never | 0 of 1 |
| Timeouts and handshakes go by the latest round trip on any of the client's connections | 1 of 2 | not run |
| So does the pace of probes | 3 of 3 | 0 of 4, with up to 150 KB queued |
| After 14 KB with no answer, no probes and two handshake packets a second (`2665d8d2`) | 10 of 10 | 41 of 43 |

The middle steps have no commits of their own. A longer timeout for each handshake was rejected by arithmetic: three of them still fill the line, and every partition would end later.
The price is that a client stays with a replica whose round trip has slowly grown long, where it once moved on. That was not measured.

The 19 runs of that last row that gave notice and went on to the end all kept every entry. One of the two late runs was traced. The follower needed two new handshakes to find the ledger's leader, and those with its own polling outlasted the 4 s.
Learning the leader before the order might mend that, and was not built. At 64 kbit/s, 30 runs of 30 gave notice in time after a silence, so that is the promise.
