# Five hundred followers on one machine

## The problem

`followers` failed: lag p99 12.8 s, a proof after 4.4 s. The guess was a fetch storm. That was half of it. The other half
was that 500 followers at 0.04 core each do not fit on 16 cores at all, whatever they fetch.

All runs here are on one 16-core, 32-thread AMD EPYC VM that other work shared, one run each, at 2,000 transactions a
second and 20% loss. CPU includes the lab's emulation of the network.

## Where the time went

A follower's threads were scheduled 540 times a second. The profile was flat: no function of ours had over 2%, since with
hundreds of processes every wake-up starts with cold caches. The cost follows the number of messages and of fragments,
hardly that of bytes.

| Each second, at a follower (mostly by arithmetic) | Before | After | How |
| --- | --: | --: | --- |
| Bundles | about 20 | about 10 | The leader hurried for the last 450 ms of each slot, now 120. It publishes every 125 ms, not 100 |
| Shards of each | 5 | 3 | Bundles up to 96 KiB are cut in two, plus parity |
| Acknowledgements | up to one a shard | none | The other stripes make up for a lost shard |
| Answers to lease renewals | 5 | 0 | Only a change is answered |
| Header comparisons | 10 | 2.5 | The relay shows a follower the saved branch anyway |
| Fragments to verify | 330 | about 150 | While under 4 KiB is ready, the leader cuts less often. That adds 2 ms to the median wait |
| Timer wake-ups | over 30 | about 0 | Reviews ride on shards, and a receding deadline moves the timer |

## The runs

The middle four are shortened to 14 or 22 s, which makes the restart of 100 followers a larger share of the samples.

| Code | Cores each | Lag p50 / p99, ms | Proof, ms |
| --- | --: | --- | --: |
| 2cf0cb0, the whole scenario | 0.04 | p99 12,800 | 4,400 |
| 370f508: no acknowledgements, lanes, calmer fetching | 0.045, saturated | 2,933 / 6,717 | 2,179 |
| 94c005a: three shards, fewer fragments, relay waits that follow the load | 0.026 | 103 / 733 | 369 |
| b8357fb: peers decline | 0.022 | 92 / 668 | 110 |
| b8357fb, while a soak test took 7 of the cores | 0.028, saturated | 5,030 / 7,881 | 3,181 |
| a35e642, the whole scenario | 0.022 | 90 / 319 | 122 |

The latest run then had a p99 of 514, so the target of 250 is still missed. The tail is the restarted followers.

So the cost halved, where severalfold was the aim, and a machine that is short of cores still breaks `proof_late`. A proof
has its own thread, but there that thread waits among 1,500 runnable ones. The gateways went on saving (p99 223 ms).

## The storm

Four loops fed it, found by reading and by tracing one follower's requests.

- Every answer prompted a new request, so each retry started a chain of its own that never ended.
- A late copy of an answer moved the point to resume from backwards, and the node fetched again what it held.
- When all parents were slow, a follower asked for shards after 40 ms and changed parents after 100, which costs handshakes.
- A follower that trailed the settled tip by 0.3 s read the same entries from the ledger as well.

[The rules now](../docs/internals/relay.md#fetching) have one request under way, and waits that grow with each late or needless answer.

## Wrong turns

- **Asking at once on a restart** made things worse (lag p99 541 to 2,171 ms). The likely cause: a 2 MiB page took longer
  than the 80 ms retry, so it was asked for several times. A follower that is far behind now waits 0.7 s, which is bearable
  only because a peer that cannot help says so.
- **Caution outlived its use.** A slow page raised the waits, and after a refusal the follower sat them out, 0.3 to 0.8 s
  at a time, waiting for a relay that could not fill its gap. Such pauses were in five of seven traces.
- **Three shards on three paths** failed the test in which 25 of 64 gateways die: 1.5% of bundles were missed, since all
  three spreaders of a group were dead. Among gateways they now take five paths. That costs the leader 12 times a thin
  stream, in place of 9.7.
- **Patience measured by the fourth shard** let two slow parents pass for a slow network. With 220 KB bundles and a fifth of
  2,000 followers slow, the simulated p99 was 301 ms. The second shard sets it now, and the p99 is 129.

## Not built

- **Verifying only a bundle's last header.** The hashes would vouch for the rest, and signatures were a fifth of the profile.
  But a lying leader could then have every follower store, and serve, headers whose signatures fail.
- **Whole bundles on two stripes** would save one more message of three. By arithmetic the gain is under 1 ms a second, for
  a third more bytes and no way to ask for what is missing.

## A ceiling for gateways

On separate machines, gateways that fed 960 starved followers sent 331 Mbit/s, against 145 without them, and were overloaded. A storm was
suspected, but arithmetic explains most of it. Each gateway fed five shards, 1.25 times a 70 Mbit/s stream, and coding for 20% loss nearly
doubled that. A witness also received the whole relay, only to feed it. On top came 2 MiB pages, with limits for each peer but none in total.

[The rules now](../docs/internals/relay.md#followers) give each of many gateways one stripe, and everything else one ration. To
reproduce the case on one machine, 40 followers were pinned to one core for 18 s, beside 25 gateways at 40,000 transactions a second with 20% loss
and 16,000-byte datagrams. Each column is one run, and the second also has other changes to the leader's traffic.

| | ff7fb23 | With the ceiling |
| --- | --: | --: |
| Median gateway sends / receives, Mbit/s | 292 / 218 | 207 / 149 |
| Saved p99, ms | 151 | 48 |
| A follower's requests for shards, a second | 23 | 6 |
| Largest follower, MB | 296 | 156 |
| Followers not caught up 15 s after the end | 0 | 31 |

In another run they were starved for 8 s of 40, and all recovered. The machine was busy with other work then, and the gateways were overloaded too
(p50 1,118 ms), so that run says nothing for the ceiling.

The last row of the table is the price. A crowd that is all behind gets the log more slowly, and so does one new follower among eight gateways
([interfaces.md](interfaces.md)). The trees are also a level deeper: the simulated p99 with a fifth of 10,000 followers slow rose from 143 to 231 ms.

- **Feeding nobody while on duty** was not built. An eighth of the roots would rebuild their stripe from followers several levels down, or change parents
  every few slots. A quarter of the stream remains, so followers' cost to the voting path is bounded but not zero.
- **Places that follow the stream's rate** (375bbaa) dropped two thirds of the roots, with their trees, just as the load began. Among many gateways
  they are fixed now.
- **Overload outlasted its cause.** Followers on saturated machines asked for 100 shards a second, which doubled what they sent. A link that carries only
  shards also gets one round trip sample a second, so by reading it went on without redundancy long after its queue had drained.

## Restarts

`followers` now has a lag p99 of 190 ms and a proof in 176 (one run of 1034547, with 2 s blocks). In traces of 100 restarts at once, the median follower
took 2.1 to 3 s and now takes 1.1. Part of that may be the machine, which was warmer by then: a fifth of the earlier profile was first use of memory.

- Most peers in a new sample had just restarted too, and each refusal cost 40 to 160 ms. A follower now tries them in turn after 10 ms, and stays with one that helps.
- A new node knew nothing of the loss and sent its refusal once, so a fifth were lost. Each cost 0.7 s.
- Pages of 2 MiB outlasted the wait and were sent twice. They are 1 MiB now.
- Turning off huge pages or delaying the allocator's purges did not remove the cost of first use.

At peak a follower takes a page every 33 ms, 27 MB/s, with one request under way. Asking two peers at once was not built.

## A storm after restarts

On a machine in a slow spell, `followers` broke `proof_late` and had a lag p99 of 10 s. The first suspects were recent changes to the transport, but an
older build stormed too. The next guess was that catching up uses up the processor. That is only the trigger.

All runs here are on a shared 32-thread AMD EPYC VM, pinned to some of its threads, with `--set genesis.claim_blocks=1`. Its speed drifted from minute to minute.

### The trace

A profile of all threads was set beside a log of each request and answer. On 22 threads, in one second:

| | Calm | Restart that passed | Storm |
| --- | --: | --: | --: |
| Cores: 400 level followers, 100 restarted | 6.5, 1.3 | 7.6, 9.4 | 11.3, 2.3 |
| Level followers' fetches | 3 | 12 | 489 |
| MB that those brought, and that they held already | 0, 0 | 0, 0 | 43, 38 |
| Requests for shards | 12 | 167 | 647, and 4,500 at the onset |
| Handshakes | 330 | 807, then 5,381 | 1,181 |
| Bundles rebuilt, of about 5,000 | all | all | 307 |

That storm began before the restart, when a build took 7 of the cores, and it went on after the build had ended. So any overload starts it, and it feeds itself.

In a storm on 16 threads, the median follower's receiving thread waited for a core 93% of the time. It ran for 7 ms a second, which is about what the calm stream
needs. Its unread datagrams grew seconds old, and a proof waits among them, before it reaches its own thread. The follower took them for lost:

- It asked for shards, fetched pages of which three quarters were needless, and changed parents.
- Followers sent each other 15,000 to 25,000 probes a second, against a few hundred when calm.
- They took its late reports for a congested line and stopped redundancy. At 20% loss a shard of 13 datagrams then arrives 5 times in 100.

The followers' low priority makes it sharper: the kernel packed nine tenths of the runnable threads on four cores, and two cores' worth stood idle.

A restart cost about 140 ms of processor time. A fifth of that was a random generator gathering entropy for the first session id.

### What was tried

The first four rows add up, on 16 threads. In the others one part is left out, on 14 threads, with seeds 31 and 32.

| | Lag p99, ms | Proof, ms |
| --- | --- | --- |
| Before | 14,123 | 11,367 |
| Redundancy kept for late followers | 13,206 | 5,291 |
| Cheaper session ids, and fewer probes on idle links only | 12,878, 13,697 | 5,696, 7,176 |
| Fewer probes on all followers' links, and [waits that follow the read delay](../docs/internals/relay.md#fetching) | 922 | 612 |
| All of it, on 14 threads | 3,178, 3,531 | 950, 869 |
| Without the read delay | 13,533, 13,402 | 5,484, 4,130 |
| Without the kept redundancy | 9,011, 10,748 | 1,997, 2,402 |
| Without the fewer probes | 3,416, 8,454 | 755, 3,129 |

The lost redundancy looked like the whole cause, and mending it alone changed nothing. The read delay is what breaks the loop. The waits that
existed learn from late answers, so they grew only after the requests had done their harm.

- **Short turns for a follower's threads** did not help: 14,025 and 5,089 ms beside the third row.
- **Pages at low priority** (`234acfa`) was removed. In five pairs the lag's p99 went from 3,178, 3,531,
  2,761, 2,810 and 2,818 to 2,728, 7,995, 2,253, 1,970 and 8,372. The last of those was overloaded before the restart, so a small gain is possible but not shown.
- **Judging a follower's line by its average round trip** was too slow. A clean line that filled gained 120% of redundancy, and kept it. One late sample now stops the counting.
  The price remains on a line that is both lossy and full: it keeps its redundancy, where it used to lose it for half a minute.

### The result

The builds ran in turn during a slow spell. The first two pairs on 22 threads and the first on 18 also shared the machine with builds and tests. Bold figures broke `proof_late`.

| Threads | | Lag p99, ms | Proof, ms |
| --: | --- | --- | --- |
| 22 | before | 11,698, 11,928, 12,026, 12,550, 11,633, 12,452, 11,403 | **3,389, 2,432, 4,254, 4,598, 3,373, 7,030, 4,273** |
| 22 | after | 4,407, 1,040, 1,126, 1,118, 218, 354, 257 | 1,325, 266, 255, 240, 248, 253, 144 |
| 18 | before | 13,271, 13,042, 13,763 | **3,766, 5,158, 7,208** |
| 18 | after | 8,847, 3,973, 4,522 | **3,010**, 1,616, **2,135** |

In the traced runs that had room for the calm stream, level followers now recovered about 5 s after the restart. But the lag's target is still missed on a slow machine. It
allows about 190 late samples, and 100 followers that take 1.5 s to catch up give 150. Where the calm stream alone nearly fills the cores, proofs can still be late.

Not built: followers that are still behind when a block comes read the ledger while they fetch, and about half of their pages are then needless. A restart also
hashes the journal's last segment again, and makes some 25 handshakes.

On all 32 threads of an idle machine, with seed 31 and the builds in turn, the lag's p99 was 13,468, 299 and 274 on `a016961`, and 189, 201 and 186 on `cf954a5`. Proofs took **6,213**, 147 and 133, and then 108, 112 and 205.
The host took time from the first old run, and hardly any from the others. Users' p99 rose a little: 40 and 41 in the calm old runs, and 47 to 50 in the new.

## Later: fetching what the relay was about to bring

After slow disks and a takeover, the new leader relays about 4.5 MB in 170 ms. Among 20 followers at 20% loss, 16 fetched part of it as well.
Our first guess was that their timers were too short, and `095ef38` doubled one. That hid the fault for one order of events. A trace of every bundle and request showed two causes.

| | Followers that fetched over 100 KB, for eight times of the kill |
| --- | --- |
| Before | 16, for the one time tried |
| A bundle carries a certificate of its last slot | 0, 6, 2, 5, 4, 5, 4, 8 |
| and a request waits for the bundles that the relay has begun | 0, 0, 1, 0, 0, 1, 1, 1 |

A takeover's slot is ahead of the clock, so a follower dropped its first fragments if the bundle ended before their certificate. And the protocol
could not see a bundle of a MiB that had been arriving for 100 ms. It took that for silence, or for a gap.
