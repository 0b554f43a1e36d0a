# Testing the followers' streams and trees

A model that wrote none of that code tested it for 45 minutes, on four cores of a machine whose load average was 80 to 350. So times say little here.
"Before" is `ecf7f7b3`, and "after" is `aa195dec`.

It found no wrong answer, and two bugs: [free reads of the disk](bugs/a-borrower-makes-the-disk-read-for-free.md), and [a stuck follower's choice of peers](bugs/a-stuck-follower-asks-the-wrong-peers.md).

## The promises

| Promise | Checked by | Result |
| --- | --- | --- |
| One settled log, with each saved promise in its place | The new case and the audit | Kept |
| A subscriber gets each entry once and in order, through any failures | The new case | Kept |
| Nothing unverified is shown | The audit, beside followers that forge chunks and bulletins | Kept |
| Every connected node has a proof within a slot | The audit, and `simulate` | Missed once, by three starved followers, at 5 s. It took 17 ms in virtual time. |
| Followers learn of blocks and epochs, and are final within 10 s | The new case and the audit | Missed in two starved runs, and kept in the others |
| A new follower starts near the end, and serves older entries from the ledger | The new case, after gateways had pruned | Kept |
| A follower works behind a NAT, and says when it is cut off or behind | Older cases | Kept |
| A sign-off keeps what a follower holds | Six older cases | Kept |
| Followers' cost to a gateway has a ceiling | Reading the code | **Broken for the disk**, and fixed |
| Followers work beside 0.5.0 | 12 followers, upgraded and taken back | They lagged by seconds below old gateways. Partly fixed. |

## The runs

**The new case** is `followers-readers-through-one-trouble-after-another`, with 16 followers and 32 subscribers that never fail over.
Before, 30 of them printed the same 50,128 entries. The other two printed nothing, by the case's own fault: it started them before their node listened. After, all 32 printed the same 15,193.
Followers were level within 2.8 s of each trouble then, and within 12 s in the first, busier run. None used over 156 MiB. Calm ones made no call to the ledger.

**The audit** played the new scenario `deep-trees` three times, always with seed 5701. Leaders forked eight slots in all, and each was slashed.

| Programs | Cores | Transactions | Violations |
| --- | --- | --: | --- |
| Before | Shared with another cluster | 4,136 | `nodes_keep_up` 38, `ledger_keeps_time` 3, `proof_spreads` 1 |
| Before | Its own, and full | 18,883 | `nodes_keep_up` 7, `no_censorship` 24 |
| After | The same, with followers set back to nice 0 | 5,767 | None |

The lab runs followers at nice 15 when they outnumber the cores, which starves them on a full machine. That probably explains the late followers: in the second run, two that were rolled back took over 20 s to catch up.
In virtual time the same scenario, on the same programs, had no violation and a lag of 1.4 s at most. But the third run changed both the programs and the priority, so **the scenario has yet to pass as it stands**.

The 24 are not about followers, and were not traced. The five that the report shows went to two joining gateways, just before their first epoch. Those answered `unknown` within 32 ms, and the transactions were never ordered.

**Older cases.** 38 that involve followers ran, before. 35 were right, and none was wrong. `fetch-burst-freezes-gateways` and `node-never-gets-past-ledger-batch` could not set up on so busy a machine.
`doctor-passes-a-node-that-lacks-the-coming-rules` was not given its earlier program.

**Campaigns.** After, `sim --mix liars` passed 64 new seeds (24 from 5700000001, and 40 from 5700000101), and the pinned 300001489.

**Beside 0.5.0**, one run went through six mixes. Old followers below new gateways lagged by 120 ms at most. The bug's file has the other direction.

## Decoders and tests

The relay's fuzz target had no sample of a bulletin, and never handed a chunk to the cache. It now has both. It passes Clippy, and was not run.

Of the deleted tests, three covered code that still runs, and are back in `repair/tests.rs`: the slow follower with its old limits, the follower that reads late with today's times, and the peer that cannot help, now with a gateway as the asker.
The first of them failed. The others covered only what is gone. `a_fifth_of_followers_fail` now counts fetched bytes, which is weaker since borrowing comes first, but followers have no bundles left to count.

## Left open

- Nothing limits how often a parent, or one of the last 24 lenders, sends valid chunks again, or how many certificates each has. They are verified on the relay's thread. The cost was not measured.
- While the chain is ahead of the clock, a bulletin can leave out the newest epoch unnoticed. By the code, the follower then stalls until a later block shows it. This was not tried.
- No reader saw a rewind in the real runs, so only the simulators have covered that.
- Not tried: a ledger that is far away, the peak load, and runs long enough to show slow growth of memory. Thin lines ran only in the older cases.
