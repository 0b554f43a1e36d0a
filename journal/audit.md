# A second checker

## The problem

The lab's checker uses the nodes' own crates to decode and verify. A mistake in a shared rule would pass both. The audit
was therefore written in Python from the documents and vectors, without opening the Rust source. The formats page was
enough: the verifier passed the vectors, and the first full run was clean, with no change to that page.

## Choices

**Verify on arrival, or afterwards.** Keeping every answer whole would allow a second look at the evidence, but a dozen
readers each hold the entire log, and claims must be made inside a window of about a minute. So clients verify as they
go, and record headers, indexes and levels. One reader records the entries; the others are compared by header hash, having
checked their own Merkle roots. Only evidence that fails, and promises that lose, are kept whole. A record of 150,000
transactions is about 180 MB. The other way was not built.

**Whose clock dates a proof.** Nodes report when they got one, but scenarios skew and jump their clocks. The audit polls
every status and uses its own: a node is late if it was asked more than a slot after another had answered with the proof.
That cannot accuse falsely, and misses a delay before the first node. The lab measures that part.

**Aiming.** Faults at fixed times miss most handoffs, because a successor that starts early runs for longer than 2 s.
Rounds wait for the end of the slot that is really running, and draw each node's offset from a range of milliseconds.

## What it found

1. `handoff-disks`, seed 1: one gateway of eight was wiped, and 4 s later two others came back on half-second-old backups.
   The chain stopped with every node up and 402 saved entries unsettled. That is the design's wait: the three had no record
   of the same slot, and five are no quorum. The promises page spoke only of losing "a quorum's disks", and now gives the
   bound. The scenario is unchanged. The audit now signs off as operators would, only when that bound is reached, and
   demands that saving resumes and every saved entry settles.
2. `lost-disks`, seed 1: with four of eight wiped and the leader restarted, nobody got a horizon and no status said why.
   The manual tells operators to sign off the slot that the status names, and there was none. Signing off the running slot
   gave the horizons and a second wait. `waiting_for` now names a slot on such gateways, and the scenario passes.

Neither lost or reordered an entry.

## Wrong guesses

- Any first answer for a fragment counted as progress. Answers to repeats, and to waits for settlement, then made a stall
  of 11 s look like 8.5 s. Only a higher index counts now.
- Any lie earlier in a slot excused a lost saved promise. The promise needs a rival at the same position, and so does the check.
- `equivocate-saved` alone lost no saved promise, since the saved branch wins. It took silencing the holders for longer than
  the grace period (`rivals-and-epochs`) to see a saved claim paid.
- `changing-sets` first reported two gateways that had left the set, for refusing transactions. A gateway outside the schedule is
  documented as not ready. It must now only serve the log, and every other gateway must be in the last epoch.

## Fifty unpaid promises

On `7990fd2`, seed 7, `lying-leaders` reported 50 violations of `losers_paid`. All were promises of slot 11 that were only signed. Their
leader had signed no rival there, and was slashed 16 slots later for another slot. Either the ledger refused such claims, or the
audit's client never made them: it stopped asking once a promise was `lost` with nobody convicted.

The same seed did not repeat it, since whether slot 11 loses anything is a matter of timing. `late-slashing` forces the case: a leader is
muted, and equivocates in its next turn. On the same programs (`2cf0cb0`):

| Client | Signed promises lost | Paid | Violations |
| --- | --: | --: | --: |
| stops at `lost` | 9 | 0 | 9 |
| asks until the run ends | 9 | 9 | 0 |

So the client was wrong, and the check is unchanged. The API's page had misled it, by saying that a promise loses only to a lie.

## A second reading of the promises

Listing them again from the documents gave nine things that no check held: the 12 s between blocks, the schedule's lookahead, the split of
a stake, that a convicted gateway leads no more, that a running node's final log never shrinks, that `expired` is said only when true, that
a repeat gets its index after its expiry, that an ordered transaction is answered, and that saving does not wait for the ledger. Each now
has a check and a doctored record. Proofs are dated from the lab's note of the lie. A second sign-off is no longer allowed.

## Later findings

| Run | Finding | Outcome |
| --- | --- | --- |
| `lying-handoffs`, seed 8, `0bade73` | A gateway's process was gone after a pause, with no log line. | The cause is unknown; [four silent ways](handoff-faults.md) were found and three closed. |
| `lost-disks`, seed 8, `0bade73` | No status named a slot to sign off. | [Fixed](sign-off.md). |
| `hot-partitions`, seed 21, `204d17c` | Every node was up, and nothing was saved for 7.5 s, until the next fault. All had sealed for a slot that only seven could arm. | Fixed in `9273b3d`. No check had fired, so reports now give the longest stall with no fault. |
| `lost-holders`, seed 31, `7546ca4` | With every holder of the last saved fragments wiped, the chain stayed dead after the sign-off. | [Fixed](sign-off.md). |
| `lost-holders`, seed 31, `a1f0088` | Three transactions whose saved promises were lost with their disks were ordered again after later ones of their connections. | The promise was narrowed to leave out a transaction whose saved promise lost, and the check with it. |

The audit cannot have ended the vanished gateway. Under the lab it signals only the lab, after the last probe. On a devnet it signals
through process descriptors, which cannot reach a reused id. Traces of the devnet and the lab at shutdown showed no signal to a reaped child.

## How narrow the exemptions can be

Three exemptions had followed the documents as those were narrowed. Each was held against the original promises again.

| Exemption | Was | Is |
| --- | --- | --- |
| A wait for operators | Any five gateways, or enough to break the quorum, lost disks in the last 34 s | The design's two counts, for one slot from the running to the named one. A disk counts as blank for two slots after its return. |
| A lost saved promise | Five of the slot's witnesses lost disks, and there was a sign-off at any time. All of those could be slashed. | All who signed that promise's receipts lost theirs, the sign-off covers the slot, and none of its signers had led or served the fragment and stayed up. Only those who signed the receipts can be slashed. |
| A connection's order | Any transaction whose saved promise lost, and all slots of a gateway that ever lied | None for lost promises. Only the overtaker's leader or the user's gateway excuses it, from its first lie on. |

The second cannot go: with every copy destroyed, no protocol keeps the promise. The third went when gateways began to put lost
transactions back in their streams (`b81531f`).

Writing the first as the design's counts showed a case that the promises page left out: three blank witnesses beside two restarted ones
need a sign-off too. `blank-and-restarted` met it at once (seed 5001), with no saved promise lost. The design allows that wait, so the page
was corrected and the product was not.

A third listing of the promises gave these new checks: a saved fragment beats a rival while no witness fails; every node's final log keeps
up; slots start at most 32 s early; a claim is paid exactly its share; an unaccused stake is whole; a rewind goes no lower than the lie;
`backlog_full` and `schedule_ended` need a fault; and nodes refuse a stranger's sign-off, a forged proof and a claim for a kept promise.

To see that a vanished process would now be explained, a follower was sent SIGUSR1 under the lab and on a devnet. Both reports named the signal.

## A sign-off that revived nothing

To see the proof against an old disk in a real cluster, a leader and its seven witnesses were put back on 0.3 s old backups (`8c784cc`,
seed 5009). The chain stopped, no status named a slot, and a sign-off did not help. Five disks that nobody can expose are beyond the
stated limits, so the faults were cut to fit them: `old-and-blank` wipes six disks and restores two. It stayed dead too (`7dd8592`, seed 5010).

The first guess was that the status only failed to name the slot (`658e0e1`). Two of three more runs then died, exactly those in which every gateway knew receipts for a
fragment that nobody held. The seals of operators who had not signed were set aside for that floor, so the signers alone had to speak for
each later slot, and some were blank there. Six blank disks of sixteen leave a quorum, so that slot was not named. `lost-holders`, with eight,
had hidden it. Since `ba27962` the statuses name the higher slot.

## A stall on a starved machine

On `7dd8592`, seed 7301, `slow-then-cut` saved nothing for 10.07 s after its first faults, and one gateway refused 55 transactions 5 s after they
were sent, which `no_censorship` reports. Eight scenarios and the test suite were running at once, at a load of over 100 on 32 threads.

| The same programs and seed | Opening to saved, s | A status call, median | Longest stall, s |
| --- | --- | --: | --: |
| In that run | 1.3, 6.3 and 2.1 around the stall | 47 ms | 10.07 |
| Again, with no other scenario beside it | 0.04 to 0.06 | 3 ms | 2.62 |

The seals and the late opening came when they should, so the cause is taken to be the machine. Neither the scenario nor the checks were changed.

## A horizon beyond the slot being armed

On `da2f244`, seed 7303, `blank-and-restarted` needed a sign-off after two witnesses of slot 15 were wiped and five
restarted. Five with their disks should have been enough. But one of the five had been wiped 8 s before, and had got 15 as its horizon while only slot 12
was being armed: some peers already wished for 15, past two slots that could not run. Two gateways that asked at the same moment got 12. So it
took no part in slot 15, and was a third blank witness there. The sign-off worked, and nothing saved was lost.

The first response was to narrow promise 10, since the first design took the horizon from votes, and the product from wishes, which can be further ahead.
That overlooked why the other two got 12. A gateway took its horizon as soon as it could outvote two liars: among 14, the third highest of the first ten answers.
With all thirteen it is the sixth highest. Since `3247ab1` it waits up to 300 ms for the rest if its horizon would skip a slot, and a unit test fails without that.

If so many peers wish for a later slot that a quorum may have, no gateway can know that it has not signed there. The promises still say so. The check was left as it
is, and is stricter than they are in that case.

On `9abc976` that scenario and seed were clean, with two sign-offs that the losses called for. A seed does not fix the timing, so the run may not have met the same race.

## Power cuts that can show a missing sync

The virtual machines keep direct writes through a power cut, and the journal uses them, so earlier runs said little about its syncs. `testing/audit/buffered.c`
takes `O_DIRECT` off every open, and a cut then drops what was not synced. Three chains ran side by side on `da2f244`, seed 7302:

| Chain | Transactions | Saved promises lost | Signed ones lost | Slashed | Longest stall after a fault | Violations |
| --- | --: | --: | --: | --- | --: | --: |
| As shipped | 633,007 | 0 | 580 | the 2 liars | 3.0 s | 0 |
| Buffered writes | 445,002 | 0 | 2,677 | the 2 liars | 3.0 s | 0 |
| Buffered, and gateways skip every sync (45 s of load) | 14,109 | 354 | 145 | 5 honest gateways | dead | thousands, as it should |

Each had 12 gateways on 12 two-core machines, with 3 replicas and 2 followers among them, 10 ms round trips and an MTU of 1,500. The audit
had a thirteenth, and offered the first two 4,500 and 3,000 transactions a second. The eight faults were:

- a cut of the leader and its seven witnesses 700 ms before the slot's end, and another at its end;
- a cut of all twelve, 10 ms after a handoff;
- a split in halves, then a one-way split of three gateways from the rest;
- a leader that equivocated, and one that signed a longer rival 100 ms before it and its witnesses were cut.

Processes were frozen at the chosen moment and cut about half a second later. The genesis had version 1 and one long epoch, so that a name could
be found for which the same eight machines had every sixth slot. The two liars ran under the lab's wrapper. A rehearsal on `9194239`, with four of the
faults, had 764,138 transactions and no violation.

So four cuts found no receipt given ahead of its sync. It does not show a disk that reorders or tears writes, and on these machines any sync also saves
all creates and renames, so a missing sync of a directory would pass.

## A rewind after a sign-off

`subscriptions` excused a rewind only after a fork. The API's page allows one whenever a saved promise has lost, and promise 1 lets it lose with its
holders' disks too. No run had met the case, but a made-up record gave the false violation. The check now takes the excuse that `saved_settles` does, for
fragments that a node served. A rewind after only four lost disks, or below the lost fragment, is still caught.

## Capped links on 13 machines

The set-up was that of the power cuts above, on `9abc976` with seed 7502 and a genesis of version 2. One chain ran at a time, but for the control, at 4,500 transactions a second
for 250 s. Two things differed in the faults. The cut after the longer rival hit all twelve. And for 30 s each machine's traffic to the other eleven was capped, at 20 Mbit/s and then at 6.

| Chain | Transactions | Faults | Saved promises lost | Signed ones lost | Slashed | Longest stall after a fault | Longest stall under the cap | Violations |
| --- | --: | --: | --: | --: | --- | --: | --: | --: |
| As shipped, with no lie told | 979,672 | 7 | 0 | 23,066 | nobody | 2.6 s | 28.4 s | 0 |
| Buffered writes | 978,410 | 9 | 0 | 23,354 | the 2 liars | 2.7 s | 29.2 s | 0 |
| As shipped | 978,035 | 8 | 0 | 31,229 | the 1 liar | 2.7 s | 28.1 s | 0 |
| Buffered, and gateways skip every sync (60 s at 500 a second) | 30,708 | 2 | 239 | 71 | 8 honest gateways convicted | dead | | thousands, as it should |

In the first run the later faults came 6 s late, so both liars missed their slots. Its record was judged with the planned times and again with the true ones, and was clean both times. It was repeated
to get the lies. In the repeat one liar's slot had started early, under the cap, and was over before the order came. Its notes show no lie, so it is not counted as a fault.

**Under the cap the chain all but stopped, and the gateways sent far more than before.** In calm they had sent 8 to 64 Mbit/s each on average, so the cap was below the load and some refusals were due. But at
20 Mbit/s they sent 73 to 435, of which up to 82% was redundancy, and after the first 4 s hardly a transaction was saved. The queue was not too short to notice: in the one run that measured it, a TCP
handshake between two of the machines took about 100 ms, against 10 before. So the rule that [losses at a queue add no redundancy](../docs/internals/network.md#full-queues) did not stop the storm here, in three runs of
three. [The causes](slow-lines.md) were found later. No promise was broken: saving resumed within 1 s of the cap's end.

## Jitter, and a slow return after a sign-off

No scenario had over 20 ms of jitter. `jittery-handoffs` has 100 ms and 20% loss, with 14 faults, and was committed before its first run. On `9abc976`, seed 7501, it had 195,254 transactions and no
violation. Both liars were slashed, and the longest stall was 2.9 s.

In the same whole run `old-and-blank` passed by 0.6 s. After a bare quorum had signed slot 4 off, no gateway logged a seal for 7.9 s. Then all sealed for slot 29, which opened 1.4 s later. [The cause](sign-off.md#when-only-a-bare-quorum-signs)
was found later, in the simulator.

## Capped links again

The run on 13 machines was repeated once, as shipped, on `cf954a5` with seed 7602. Of the 4,500 transactions a second, 3,000 went to one gateway; the earlier runs' split
was not recorded. Each cap lasted 15 s. The record was judged once, with the faults' true times and the liars' notes. It had 990,649 transactions, 9 faults and no violation. No saved
promise lost, and 1,811 signed ones did. Both lies were told, both liars were slashed, and 66 claims were paid. The longest stall after a fault was 2.7 s.

| Line | Saved a second | Longest stall, s | A gateway's mean output, Mbit/s | Highest in one second | Redundancy | Bytes sent for each of payload |
| --- | --: | --: | --: | --: | --: | --: |
| No cap, before the first fault | about 4,300 | under 0.5 | 6 to 93 | 114 | 0% | 1.06 |
| 20 Mbit/s | 886 | 0.8 | 11 to 42 | 112 | 40% | 2.6 |
| 6 Mbit/s | 0 | 15.4 | 21 to 46 | 113 | 76% | 17 |
| The 10 s after the caps | | | 31 to 146 | 409 | 59% | 2.7 |

At 20 Mbit/s the chain now goes on, with three takeovers. Of 144,329 submissions, retries included, 112,076 were refused as `overloaded`, and the median wait of those saved was 2.8 s.
At 6 Mbit/s the gateways sealed for each of slots 70 to 76, and no takeover completed until 0.1 s after the cap's end. They sent three to eight times what the line carried.
Traffic between these machines goes through tunnels, and their processors differ, so the rates are rough.

## Faults on slow lines

`throttled-handoffs` and `throttled-flood` were committed before their first run (`cf954a5`, seed 7601). The audit needed no change, since it takes any action that is not a lie or a restart for a disturbance.

| Scenario | Transactions | Faults | Claims paid | Violations | Longest stall, s | It began |
| --- | --: | --: | --: | --: | --: | --- |
| `throttled-handoffs`, 5 Mbit/s | 121,246 | 15 | 100 | 0 | 31.0 | when a leader and four witnesses lost power for 0.5 s |
| `throttled-flood`, 10 Mbit/s | 250,128 | 19 | 0 | 0 | 22.7 | about 1.4 s into the throttle, before any other fault |

In both, gateways sealed for slot after slot and leaders opened, but no takeover completed until the throttle ended. No check fired, as none asks for progress during a fault.

The stalls also blunted the scenarios. Faults aimed at the leader kept hitting that of the stalled slot, and neither `equivocate-saved` was told, though both are counted as faults. So a connection's
order and saved promises met small windows for only about 12 s of the first scenario, and in the second's last 18 s of throttle, on eight or nine lines of fourteen. No saved promise lost in either.

## A bare quorum's sign-off that revived nothing

On `cf954a5`, seed 7601, `lost-holders` had 17,160 violations of six checks, all from one stop. The leader of slot 1 and its seven witnesses were wiped, with 4,282 entries saved and 3,445 final.
The statuses named slot 2, and ten of sixteen operators signed it off within 65 ms, five of them on wiped gateways.

| Time from the last sign-off | The logs show |
| --- | --- |
| 3 ms before | Gateways seal for slot 2. Six of the wiped ones vote again from slot 3 at about this time. |
| 40 and 130 ms | The other two, both signers, vote again from slot 8. |
| 130 ms | All sixteen seal for slot 7, and 4 ms later for slot 8. |
| From 4.7 s on | All seal for a new slot every 5.6 s, up to slot 122. Each has a signer as its leader, and none opens. |

The run ended 231 s after the sign-off, with every node up and none ready. The 837 entries were not settled, and their claims stayed `pending`.

The likely cause, from the logs and the documents alone, is that the two late horizons lie above the slot that was signed off. If the other operators' seals are set aside, only eight signers
have a record of slot 7, and a quorum is ten. The record does not keep `waiting_for`, and the audit signs off only once, so it is not known whether the statuses then named a higher slot, or whether
more signers would have helped. The scenario was neither changed nor run again.

## The whole audit again, after that fix

`988ebb5` has [the fix](sign-off.md#a-blank-signer-that-rejoins-late). Seed 7601 was run again on it, with no scenario, check or limit changed. Since that failure depended on timing, the two
scenarios with a bare quorum's sign-off then ran with four new seeds, all eight at once. Each run was made once, and none had a violation.

| Scenario | Seed | Transactions | Saved promises lost | Claims paid | Longest stall, s | Longest with no fault in force, s |
| --- | --: | --: | --: | --: | --: | --: |
| `lost-holders` | 7601 | 19,933 | 58 | 58 | 15.9 | 2.5 |
| | 7603 | 32,365 | 0 | 0 | 12.5 | 1.0 |
| | 7604 | 33,443 | 13 | 13 | 12.3 | 0.7 |
| | 7605 | 32,617 | 30 | 43 | 14.1 | 1.8 |
| | 7606 | 32,212 | 0 | 0 | 15.3 | 1.3 |
| `old-and-blank` | 7601 | 24,397 | 3 | 48 | 13.6 | 1.7 |
| | 7603 | 29,996 | 150 | 214 | 13.3 | 1.3 |
| | 7604 | 27,106 | 0 | 0 | 13.9 | 1.9 |
| | 7605 | 30,219 | 0 | 0 | 13.9 | 1.6 |
| | 7606 | 33,970 | 130 | 133 | 13.7 | 1.4 |

The stalls include the 11 s that the audit waits before it signs off. In the five runs of `lost-holders` the eight wiped gateways rejoined over 60 to 153 ms, against about 130 in the failure. Each
time all eight voted again from the slot after the one signed off. The logs do not show whether the old rule would have failed in any of them, so the simulator's test is the stronger evidence.

The 25 scenarios had under half the transactions of the run on `cf954a5`. The machine's load average reached 183, and the run on 13 machines lost no throughput, so a lack of processor time is the
likely cause. The longest stall with no fault in force was 5.0 s, in `hot-partitions`.

`throttled-handoffs` had 56,241 transactions and stalled for 26.8 s. `throttled-flood` had 79,121 and stalled for 14.9 s. In both, the logs show no takeover for about that long, until about 1 s after a throttle's
end. None of their three orders to equivocate forked a slot, though they are counted as faults. No saved promise lost in either.

The run on 13 machines was repeated with seed 7602, the same load and the same timetable. The partitions' sides and the times of partitions and caps were rebuilt from the earlier run's metrics, so the halves may have differed.
The cuts came 0.2 to 1.8 s after the freezes. It had 997,255 transactions, 9 faults and no violation. No saved promise lost, and 974 signed ones did. Both lies were told, both liars were slashed, and 85 claims
were paid. The longest stall after a fault was 2.6 s, and the longest across a power cut 5.6 s.

| Line | Saved a second | Longest stall, s | A gateway's mean output, Mbit/s | Highest in one second | Redundancy | Bytes sent for each of payload |
| --- | --: | --: | --: | --: | --: | --: |
| No cap, before the first fault | about 4,300 | under 0.5 | 7 to 85 | 106 | 0% | 1.06 |
| 20 Mbit/s | 829 | 1.3 | 12 to 29 | 82 | 39% | 2.6 |
| 6 Mbit/s | 3 | 14.9 | 26 to 51 | 144 | 72% | 20 |
| The 10 s after the caps | | | 26 to 194 | 437 | 61% | 2.9 |

At 20 Mbit/s there were three takeovers. Of 149,876 submissions, 121,935 were refused as `overloaded`, and the median wait of those saved was 3.5 s. At 6 Mbit/s saving stopped within a second, and no takeover
completed until 0.5 s after the cap's end.

## Ten witnesses, outcomes and claims by gateways

The promises were listed once more from the requirements and the documents. That added three checks: what `tw_outcome` says is true, a holder that
never claims is paid, and only witnesses that lost a disk with the promise on it pay for a sign-off. Half of the lost promises are now left to the gateways, and
in three scenarios all are.

Faults that had been sized for seven witnesses no longer reached their limits among ten. Three slow disks leave seven fast ones, so `slow-then-cut` made no takeover fail,
and four empty disks leave six seals, so `blank-and-restarted` needed no sign-off. Eight scenarios were scaled up, and nine are new.

Two series ran, each run on a virtual machine of eight cores. Beside the audit's scenarios each had the lab's `crashes`, `liars`, `failover`, `zone-loss`
and `many-down` with seeds 2701 to 2703, and `witnesses-die`. Those ran in virtual time at full rate, and on real processes at 2,000 transactions a second for `crashes`,
1,000 for `witnesses-die`, 500 for `liars` and 300 for the rest.

| Commit | Runs | Transactions | Faults | Violations |
| --- | --- | --: | --: | --- |
| `2ece3c8` | 32 of the audit, seed 8101 | 5,657,618 | 957 | 8 |
| | 16 in virtual time | 15,358,931 | 102 | 0 |
| | 13 on real processes | 809,384 | 81 | 3 |
| `f36c7ef` | 35 of the audit, seed 8102 | 5,592,309 | 1,001 | 0 |
| | 16 in virtual time | 15,358,931 | 102 | 0 |
| | 16 on real processes | 888,563 | 102 | 0 |

| Violations of the first series | Cause | Outcome |
| --- | --- | --- |
| 4 nodes that did not restart, and 5 clusters that did not start | Local clusters took ports from 16384 to 32767, which on these machines the kernel gives to outgoing connections. | They now avoid the kernel's range. |
| 6 of `no_censorship` in `old-chain-liars` | After a stall, a sender read a refusal 2.8 s after it had sent. On its connection the refusal lay ahead of the answers of the slot that it seemed to have sat out. | The check now also goes by that order. |
| 1 of `losers_paid` in `old-and-blank` | A signed promise was paid as a saved one. Its fragment had been saved, so that is right. | The check allows it if a client saw the fragment saved. |

The first series ended before `lost-holders` had. After it, `straddled-seven` moved to an old chain of 14, since in a set of ten the far side is no quorum and attempts
nothing. `hot-rivals` now silences four holders, since with five the takeover only waits.

In the second series, `liars` with seed 2703 ran out of time in virtual second 46, just as its junk began. The first guess was a loop. On another machine the same program
gave the same lines, went on and ended clean, so that virtual machine was only slow. That run is the one in the table.

`witnesses-die` had gaps of 40 ms in virtual time and 106 ms on real processes. In virtual time, `many-down` with seed 2703 stopped for good in both series, as the promises
allow when a slot loses too many witnesses. Real processes kept their machines 40 to 81% busy, so their gaps of up to 1.7 s in `zone-loss` say little. `crashes` with seed 2703 had a
median wait of 1.4 s and saved only 89%, with long waits before its first fault. It had saved all in the first series, and the cause was not traced.

## The audit's own delay, taken for censorship

`throttled-flood` failed `no_censorship` in two series with seed 8103. The check dated a turn by the first promise that a sender had verified,
and took it for a whole turn if the median promise came half a second later. The records of those runs were gone, and nine more runs with that seed
did not fail. But the lab notes when each fragment was signed, so those runs showed how wrong the dates were.

| Seed 8103, on eight-core machines | Answers dated when verified, eight runs | Dated on arrival, nine runs |
| --- | --- | --- |
| A flooding sender's median delay behind the signing, in its worst 4 s | 18 to 26 s | up to 2.3 s, and 8 s once |
| A turn's date, after its true start | up to 1.5 s | up to 0.6 s |

After the stall of 25 s, the senders get hundreds of thousands of answers to repeats, each with seven signatures. At one moment, on one gateway, a light
sender had its answers at once while the flooding ones were 15 s behind. The late answers also stretched the median, so a ninth run counted slot 26 as a whole turn
from second 51.5, though it ran from 49.7 to 51.7. Those are the two traced cases: a refusal read 8 s late, and a turn counted after it was over.

| Option | Why, or why not |
| --- | --- |
| Allow more slack | It would have to be 26 s, and would hide a censor. |
| Date turns by the lab's notes | A devnet and other machines have none. |
| Date answers on arrival, and bound a turn's start from below | Chosen. It began after every earlier entry was sent, and after its leader last named an earlier slot. |

Those bounds were within 0.2 s of the first promise. A turn's length now comes from the log's growth alone. To see that a real censor is still caught,
all eight gateways of `7de8819` censored, and the record was judged with no fault listed. The old check found 278 transactions and the new one 1,690, from
exactly ten senders.

Dating on arrival first gave false findings of `every_answer_comes`, in three runs of four: senders ended with answers that they had not verified yet. They
now finish those, and five runs were clean. In four of the five, one sender's median delay still reached 7 to 14 s. A local run had such delays only at
throttled gateways, but those four were not traced.

## Ten more scenarios, and the peak

| Scenario, seed 9001, `6226696` | Finding |
| --- | --- |
| `all-censor` | Each takeover took the next slot after 0.2 s, up to the schedule's last. It came from the trial with a real censor above. |
| `clocks-within-schedule` | After all had started on fast clocks, the chain leapt by an hour, and a restarted gateway never became ready. |
| The other eight | None |

`clocks-and-restarts` has the same faults as the second, and passed, because the default schedule ends long before the hour. The leap itself cannot be
told from an outage, so `slots_keep_time` now goes by the fast clocks after one. Old chains now charge absent witnesses, so `honest_unharmed` no longer excuses their slashing.

Power was cut at 40,000 transactions a second on `6226696`, with seed 9001. Twelve four-core machines had a gateway each, buffered writes, and three replicas
and two followers among them. Three more machines sent. All twelve were cut 1,300 ms into a slot and again 10 ms into one, and six were cut at 1,990 ms, with the ledger's
majority. Of 2,696,979 transactions no saved promise lost, and 66 signed ones did. The longest stall was 3.5 s, and there was no violation.

## The promises against the requirements

The promises were listed again from the requirements and the documents. These exceptions are the documents' own:

| The requirements | The documents | Could a design avoid it? |
| --- | --- | --- |
| Saved is stored on any five other nodes | Only gateways that signed for it count, and in sets of 11 or more clients are told at seven. Five or six copies are found only if five holders are honest. | Yes, by telling at five. [The choice](takeover-by-counting.md) buys takeovers with four witnesses down. |
| Only the signer's lie excuses a lost promise | So do three lying witnesses, and a restored backup counts as a liar | Partly. Waiting for every witness bears all but one, and stops at each crash. |
| The same | So does a sign-off, even of witnesses that were only cut off | No, once every copy is gone. Only people can order it. |
| Any node can prove a lie within a slot | Connected nodes, once both fragments reach honest ones. Starved followers have taken 3 s. | The condition, no. The 3 s are a miss. |
| The stake compensates the losers | 45% of it does, with a cap for each claim, and a holder whose gateway is gone must claim within a day | The split, yes, though a liar could then pay itself all of it. |
| The inbox takes batches only from the scheduled leader | From the leaders of four slots around the ledger's, and more for large batches | Some slack is needed for clocks and transfer. |
| A slot lasts 2 s | It can start 32 s early and run until its time | Yes, at the cost of a pause for each dead leader. |
| A preconfirmation within 50 ms | A measured figure, and none of the ten promises | Not under faults. |

"Stored" had meant a witness's receipt alone. A tail that a takeover adopts can settle with fewer than five, on a checkpoint, so that wording made promise 3 false. It now counts checkpoint votes.

## Held and never refused

The first whole run on the rebuilt saving path and relay was clean. But no scenario had loss in spells or of whole sends, failing relays, or over 20 gateways. `borrowed-copies` and `spoilt-relay`
add those, and both failed `no_censorship` at once (`b661b10`, seed 9101), with 1,830 and 10 findings. The machine's load average was 200.

The record showed that it was not the audit's delay. One gateway, which no fault had hit, got one small transaction a slot into the log for each connection, and held 200 more for up to 13 s. Only a credit of about 2 KiB explains that,
and only a measured line makes it so narrow. The lines had no limit, so starvation had probably passed for a full one. Five more runs with the credit logged, some confined to two or four cores, did not repeat it.
One of them, with 37 nodes on two cores, failed `nodes_keep_up`.

Whatever narrows the credit, the fault is the same: a gateway takes a second's worth of an *open* window, and nothing limited how long it then held that. `narrow-and-far` forces it with stated lines of 8 Mbit/s and trips of 200 ms.

| Option | Why, or why not |
| --- | --- |
| Mend the measurement of the line | True narrow lines have the same fault. |
| Take only what the narrow window serves | It does nothing for what was taken before the window closed. Not tried. |
| Refuse by age, apart from stalls | On a starved machine the log stalls for 80 ms all the time, so nothing would age. |
| Refuse what was held through a turn in which the log grew for a second | Chosen. A stall or a run of takeovers refuses nothing. |

| `narrow-and-far`, seed 9101 | Findings | Saved while clients sent |
| --- | --: | --: |
| Before | 76,267 | 14,876 |
| After (`33dad9c`) | 26 | 15,186 |

The 26 were not held. They had been forwarded, and were ordered one turn late, while leaders served every gateway's stream slowly. A check that excused a moving stream would have excused the first
fault too, so it is unchanged. Other gateways' appeals also counted against a narrow credit. [Both were mended later](credit.md#forwarded-and-ordered-a-turn-late).

## An overloaded peak

The lab's `peak` ran for 8 s on real processes, on a machine that was far too busy (`b661b10`). Seed 9111 saved 11% and had no violation. Seed 9112 had `saving_not_resumed`: at a load average of 360 each of the 64 gateways got 0.09 cores,
takeovers followed each other every few seconds, and no new transaction was saved in the 10 s after the traffic. No answer was wrong, and the 59,251 settled entries passed every check.

## The last check of 0.2.0

These ran on `32304b4`, on one machine. The audit ran four scenarios at once, at load averages of up to 145, and nothing was run again to make it pass. The upgrades started on `7de8819`.

| Check | Size | Outcome |
| --- | --- | --- |
| The audit, seed 9102 | 47 scenarios | No violation. 234 saved promises lost, all in the three scenarios that wipe every holder and sign off. |
| Reported cases | 9 programs | All pass. |
| `sim --mix crashes` | seeds 9102000 to 9116999 | No violation |
| `sim --mix liars` | the same | **Two fail** |
| `sim --mix losses` | seeds 9102000 to 9106999 | No violation |
| `scripts/mutants` | 29 wrong variants and a sound one | All 29 are caught, and the sound one passes. |
| `testing/fuzz/run 120` | all ten targets, 15,111,129 inputs | No crash. `gateway` got only 13,286 inputs, and `store` 8,903. |

The campaigns are a sixth of the 210,000 runs that [passed on `cf29bb9`](checking-the-counting-rule.md). The peak load and `scripts/crowd` were not part of this check.

Power was cut on the same commit, with seed 9103. Twelve two-core machines had a gateway each, buffered writes and round trips of 10 ms, and three replicas and two followers among them. A thirteenth sent
20,000 transactions a second for 156 s. All twelve were frozen and cut at 10, 40, 600 and 1,300 ms into a slot, and six, with the ledger's majority, at 1,000 and 1,990 ms. Every cut erased an unsynced test file.
No promise lost, of 2,763,397 saved and 1,385,779 signed ones, and the longest stall was 3.9 s. Freezing lets a sync finish, and those disks tear no block. There were no liars, and no control without syncs.

### Two failures, both open

Both replay exactly. Neither seed was tried on earlier code.

**`liars` 9107505: a saved fragment did not settle.** The leader of slot 10 signed two fragments at sequence 19. Five of seven witnesses gave receipts for one. The other went to a sixth alone, and grew to
sequence 34. One of the five sealed 1.5 s after the first seals, and the successor had opened 0.5 s before that, with four holders heard. So the longer branch won. The leader was slashed, and no claim was found unpaid.
Promise 1 excuses a signer's rival at the same position. The simulator also demands a fault of a witness or a later leader, and does not count the plan's 5% loss as one. Whether loss made that seal late was not traced.

**`liars` 9108554: a proof after 2.5 s.** The ledger was down from 11.6 to 14.4 s, with a lookahead of two slots. The leader of slot 6 equivocated at 12.04 s, and nine gateways had the proof within 2 ms. Gateway 5 followed nothing
of that slot until 14.5 s, and then got the proof. Without the ledger's outages the seed passes. Probably it lacked that slot's schedule, and so could not verify the proof; that was not confirmed. Promise 3 has no such exception.
The cure would be to pass signed epochs between nodes, which is not built.

### Refusals, tests and exceptions

A held submission is now refused sooner. Only a client's queue of unforwarded submissions is refused, and each is first held against what is in flight and against the log. The runs had 356,796 refusals as `overloaded`,
and `refusal_is_final` found none ordered. That check judges only transactions whose every submission was refused.

No test or scenario was weakened since `fe3f1d5`. Two helpers were taken out of tests with the same settings, and the rest are additions.

`throttled-flood` saved nothing for 14.9 s under its faults, against 11.9 s before. On the slow lines one takeover after another was sealed for and saved nothing. The audit asks for no progress then, and the cause was not traced.

Each of the ten promises has a check in the audit, and the 50 ms has none. [The limits](../docs/reference/limits.md) have these exceptions, which [the earlier list](#the-promises-against-the-requirements) lacks:

| The promise | The exception |
| --- | --- |
| No censorship for long | As an overload of narrow lines begins, a forwarded transaction can wait for a third turn. A leader that gives way on every appeal can delay users until its slot ends. |
| The ledger bears the loss of a minority | A replica that starts needs every other one, so a restart while one is down holds up settlement. |
| A sign-off's losses are paid for | Only once another entry has settled at the index. If a whole slot was hidden, only a node that held its opening can claim. |
| A proof within one slot | Starved followers have now taken [5.8 s](figures-of-0.2.0.md#a-proof-that-comes-late). |

## Whole runs

| Commit | Seed | Where | Transactions | Faults | Claims paid | Violations |
| --- | --: | --- | --: | --: | --: | --: |
| `7990fd2` | 7 | 9 scenarios | 1,328,368 | 381 | 232 | 50, the client's |
| `0bade73` | 8 | 9 scenarios | 1,328,689 | 393 | 217 | 3 |
| `d3a7e2c` | 5117 | 13 machines | 1,136,828 | 7 | 0 | 0 |
| `d3a7e2c` | 4117 | 18 scenarios | 3,032,943 | 599 | 461 | 0 |
| `92274c2` | 4118 | 18 scenarios | 2,571,939 | 593 | 392 | 0 |
| `70a660a` | 4119 | 18 scenarios | 2,618,970 | 613 | 453 | 1 |
| `7dd8592` | 7301 | 21 scenarios | 2,102,146 | 675 | 581 | 56, from one starved run |
| `da2f244` | 7302 | 13 machines, two chains | 1,078,009 | 8 | 174 | 0 |
| `da2f244` | 7303 | 22 scenarios | 2,743,255 | 719 | 541 | 1 |
| `2709cb6` | 7401 | 22 scenarios | 4,061,136 | 794 | 793 | 0 |
| `9abc976` | 7502 | 13 machines, three chains | 2,936,117 | 24 | 555 | 0 |
| `9abc976` | 7501 | 23 scenarios | 3,849,715 | 754 | 1,186 | 0 |
| `cf954a5` | 7602 | 13 machines | 990,649 | 9 | 66 | 0 |
| `cf954a5` | 7601 | 25 scenarios | 4,534,421 | 775 | 1,033 | 17,160, from one stopped chain |
| `988ebb5` | 7601 | 25 scenarios | 2,099,048 | 772 | 477 | 0 |
| `988ebb5` | 7602 | 13 machines | 997,255 | 9 | 85 | 0 |
| `988ebb5` | 7603 to 7606 | 2 scenarios, four times each | 251,928 | 72 | 403 | 0 |
| `2ece3c8` | 8101 | 32 scenarios | 5,657,618 | 957 | 1,023 | 8: 7 the audit's, and a port |
| `f36c7ef` | 8102 | 35 scenarios | 5,592,309 | 1,001 | 980 | 0 |
| `53e1962`'s code | 8103 | 35 scenarios | 5,473,752 | 1,006 | 1,076 | 1,039, in `throttled-flood` |
| `cf29bb9` | 8103 | 35 scenarios | 5,553,156 | 1,018 | 843 | 59, in `throttled-flood` |
| `b661b10` | 9101 | 44 scenarios | 4,963,967 | 1,193 | 1,305 | 0 |
| `b661b10` | 9101 | 2 new scenarios | 150,997 | 16 | 93 | 1,840, [held and never refused](#held-and-never-refused) |
| `586f4b9` | 9101, 9114 to 9117 | `narrow-and-far` | 326,692 | 5 | | 0 |
| `32304b4` | 9102 | 47 scenarios | 6,035,412 | 1,226 | 1,396 | 0 |
| `32304b4` | 9103 | 13 machines | 2,974,836 | 6 | | 0 |

Both failures of seed 8103 are `no_censorship`. [They are taken to be the audit's own](#the-audits-own-delay-taken-for-censorship).

Beside the first of those series, the lab's `many-down` with seed 2702 stopped without need. A takeover was under way when the 25 died, so they had just answered its
roll call, and the survivors armed slot 16 with five live witnesses. Since `79ee011` each attempt needs fresh word. Witnesses that die within about 20 ms of their slot
being armed still stop the chain, as they did in 2 of 32 timed runs. That is the designed wait: the slot may have saved a fragment whose only living holders are
two liars, and its leader's word that it has not opened is worth nothing.

The violation of seed 4119 was `connection_order` in `lost-holders`: a transaction lay in a saved fragment that a sign-off lost, and was
ordered again after a later one of its connection. `b81531f` fixed it.

Between `ff7fb23` and `a1c299f`, 25 single runs with seeds 5001 to 5008 had no violation. Seeds 7301 and 7303 ran beside other work too.

The runs with seeds 4117 to 4119 ran beside other work, and their senders fell short of the rates asked for, by up to half in the floods.

The three scenarios that had failed with seeds 7 and 8 were run with those seeds again on `9273b3d` and `d3a7e2c`, with no violation.
The other scenarios were not.

The 13 machines of seed 5117 were 12 one-core gateways, with 3 replicas and 2 followers among them, and the audit's own. Round trips took 10 ms, and
5,000 of the 6,500 transactions offered a second went to one gateway. The chain's name was chosen so that one turn had eight known machines
as leader and witnesses. Their processes were frozen at the chosen moment, and then their power was cut: 700 ms before that slot's end, at
its end, and inside a partition. All twelve were cut once, and there was a split in halves and a one-way split. No saved promise lost, and
2,109 signed ones did. The longest stall after a fault was 3.5 s. Those machines keep direct writes through a cut, and the journal uses
them, so the run says little about a missing sync there.
