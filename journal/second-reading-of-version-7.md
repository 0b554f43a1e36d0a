# A second reading of version 7

A model that wrote none of it read version 7 of the rules, the fix of [the shrinking set's halt](bugs/set-that-shrinks-with-a-third-down-halts.md) and the move of the saving path.
It then ran the real programs under faults. It found no wrong answer, and no saved promise lost but by a sign-off or a liar. One run stopped, by a known issue.

## The draw

One author had written the draw in Rust, in TypeScript and in both Python checkers, so their agreement proved little about [the page](../docs/reference/formats.md#schedule).
The reader wrote a fifth from that page, before opening any of the others. It was right at the first try, so the page is unchanged.

| Held against | Slots | Differences |
| --- | --: | --: |
| `vectors/draw.json`, 27 sets of versions 2 to 7 | 635 | 0 |
| `tw_schedule` of a real node, for 60 random sets of 8 to 100, with uneven zones and providers, some unnamed | 15,360 | 0 |
| The recorder's draw, on a chain that went from version 6 to 7 and then named providers | 243 | 0 |

The recorder now holds `tw_schedule` against its own draw in every run. No vector and no run has a zone with a `/` under version 7.

## The halt's fix

**Replicas of 0.5.0 and new ones cannot disagree through it.** The changed condition is in `Post::collect`. Only `Request::check` reaches that, on the replica that takes the request, before there is an entry.
What all replicas run is `Stall::take_votes` and `ArmedSlots::add`, and those are as in 0.5.0. A gateway reads the list and never the posts. Listing a slot of a small set admits nobody, and closes the list
below it as any listing does. In each passing run of the halt's case, the old replica then made blocks in a majority of two.

**The case's one failure did not come back.** It passed 13 times, and once the chain did not halt.

- In all 13 the replica of 0.5.0 led before its pause, because the other two had just been restarted. So the case rests on that pause of 5 s.
- Without the pause, the old replica leads on and the case fails just as it did. Only a new leader lists the slot.
- The pause deposed the old leader in those 13 runs, and in 14 of 14 more on a ledger alone.

So an old leader is a sufficient cause, but nothing shows that it was the cause. The case is unchanged, and prints the leader. Operators of a halted chain should upgrade all replicas.

## Changed checks

| Change | Verdict |
| --- | --- |
| The draws of the audit and the recorder, and owners in their genesis | Sound. They follow the page, and no check is weaker. |
| `testing/next-release.patch` goes from 7 to 8 | Sound. It differs in the same three ways, and applies. The reader did not build it. |
| `a_bare_quorum_passes_each_change_of_size_…` | Acceptable, since it is new and replaces nothing. Its two waits are documented. But six listings in all could come from one run, so it does not show that each change of size needs the list. The test of the shrinking set does for 14 to 13. |
| The halt's case | Its verdict is strict. Its set-up does not check that the old replica has lost the lead. |
| acd859cf moves the saving path's tests to a new rig | Sound. There are 328 tests before and after, eight of them renamed. Of the others, 80 changed, and each asserts what it did before. |
| a438b5fe reads what a gateway sends to itself | Sound, and stricter: a test that expects nothing to be forwarded now sees more. |

Four moved tests now set or read a value in the saving crate, where they went through the gateway: the bytes not yet relayed, `Input::Resume`, `status.pending`, and that a gateway without a quorum is not current.
Those four connections are right by reading, but these tests no longer cover them.

## Runs

The machine had a load of 60 to 290 on 32 cores. The recorder's Python often stood still for seconds, and its limits on time then failed. No limit was changed.
Chains were of version 7 with providers, unless they began on 0.5.0.

| Run | Programs | Transactions | Faults | Result |
| --- | --- | --: | --: | --- |
| Recorder, `upgrade`: 19 nodes of 0.5.0 in turn, version 7, providers | c275a106 | 53,698 | 52 | Three pauses. Saving always resumed within 3.6 s. |
| `fuzz`, seed 1 | c275a106 | 11,369 | 14 | Cut short by a stray signal |
| The same again | c275a106 | 78,263 | 21 | Failed on time: 13 silences, 3 late calls, 95 expiries |
| `minority`, only wipes, seed 2 | c275a106 | 7,794 | 47 | 28 pauses, and two slow starts |
| The same with a short schedule, seed 3 | c275a106 | 23,349 | 40 | **Stopped**, by a known issue |
| `sign_off beyond=60` | c275a106 | 4,064 | 1 | Passed, and 28 lost promises were paid |
| Audit, `lying-handoffs` | c275a106 | 3,123 | 14 | Passed |
| Recorder, `cut_off` | 4897ea60 | 26,500 | 34 | Ten pauses |
| `third` | 4897ea60 | 10,717 | 40 | Two pauses |
| `fuzz`, seed 2, with messages | 4897ea60 | 24,233 | 53 | Passed |
| Audit, `liars-on-both-sides` | 4897ea60 | 11,435 | 11 | Passed |
| `scripts/test-upgrade` from 0.5.0, debug build, at 1,000 a second and not 40,000 | 4897ea60 | 149,686 | | No violation or refusal. **Failed** on its gap: 224 ms against 150. |
| Recorder, `cut_off`, seed 2 | ed090031 | 24,205 | 33 | Passed |
| `third`, seed 2 | ed090031 | 10,221 | 39 | Passed. Five witnesses died at once, and it waited 27 s for them, as documented. |
| Audit, `hot-partitions` | ed090031 | 115,030 | 15 | Passed |

The programs of 4897ea60 were built from its merge with dd51cd67. The audit ran at 200 a second, with `providers = [4, 4, 3]` added to its scenarios.

**Pauses** are findings of `subscription silent` that fall in times when the recorder itself polled nothing. The slow starts were of gateways in their first 5 s on an empty disk.

- **`fuzz`, seed 1.** A process outside the run sent a gateway SIGTERM, so the seed was played again. Then the recorder stood still for up to 28 s while it signed bursts.
  It found 95 transactions left to expire. The batch that was traced was dated just before a pause of its own of 9 s, in which the expiry passed. Later runs had smaller bursts.
- **The stop in `minority`.** One of eight gateways was down while two others lost their disks, and then started on an empty one. Both were unsure towards it, so it stayed out. That is the
  [known issue](../docs/known-issues.md) of `second-of-two-new-disks-waits-minutes-beside-a-quorum`. The scenario went on after 45 s and emptied two more, so less than a quorum had their disks.
  It orders no sign-off, and seven saved entries had not settled at its end.
- **Null for a settled entry.** A follower that is catching up on an empty disk gave 27, all beyond its own length. The API defines null so, and the clients ask the next node. No node gave null for an entry that it held,
  so the five of an earlier run on 0.5.0 remain untraced.
- **A far sign-off.** Saving resumed 7 s after an order for 60 slots beyond the named one. The earlier wait of 60 s did not show.
- **Refused, then ordered.** No transaction whose every submission was refused is in a log. `tidewater send` of both releases also sent 371 transactions through gateways that
  went deaf. It reported 232 failures, and 84 of those were ordered. Each of them said that it may or may not be, and none of the 84 named a refusal.
- **One doubtful refusal**, in `cut_off`, seed 2. A mute gateway got a successor on a stream, which closed with no answer. It refused a repeat 0.4 s after the first as `unavailable`, and the transaction was ordered.
  Promise 8 holds, since the first submission was open. The API also says that a gateway refuses nothing that it has in flight. This one may still have been waiting for its predecessor, and the record cannot tell. It is not traced.
