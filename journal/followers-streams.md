# Followers' streams

Live delivery and catching up are one mechanism, in `crates/relay/src/streams`. A measured prototype came first. [What is built](#what-the-build-measured) departs from it in places, and misses some targets.

## The problem

On 251 machines, 2,000 followers fell behind at the peak and stayed there. The relay pushes only what is new, and a follower fetches what it has missed, one page at a time, from whoever has it.
When all miss the same stretch, only the gateways have it, and more followers add demand and no supply. The gap closes at 2 to 4 MB/s while the log grows by 8.8.

The lab could not show this. It gave one figure for lag, mixed restarted followers with the rest, and let simulated followers read the ledger without limit. It now reports [each group's catching up](../docs/reference/lab.md#followers), and one command runs the targets:

```sh
scripts/followers-table target/release
```

All figures here are single runs at 20% loss, with seed 1, in virtual time unless they say otherwise. "Today" is `857df3ad`, before the streams. The prototype's runs are shorter, as [listed below](#the-runs).

| Row | Today | Prototype | Target |
| --- | --- | --- | --- |
| Catching up when all of 60 are behind, MB/s | 3.5 | 25 in `common-gap`, 33 in `all-cut-off` | 26 |
| All of 500 | 2.5 | 23, counting the time to reconnect | 26 |
| All of 2,000 | not run: it had not started its traffic after 6 processor minutes | not run | 26 |
| `all-cut-off`, level after | never, with violations at all 60 | 3.1 s | 6 s |
| `common-gap`, lag p99 | 8,552 ms | 893, in a run half as long | 2,500 |
| `followers-overloaded`, level after the surge | never; lag p50 5.2 s | **18 of 30 within 16 s** | 10 s |
| A fifth of 150 dead, the others' lag p99 | 6,521 ms | 198 | 250 |
| A fifth slow | 7,062 | 148, among 60 | 250 |
| A fifth withholding | 5,177 | 197 | 250 |
| A real follower's cores at the peak | [not measured here](#a-real-follower) | not run | 0.05 |
| Calls to the ledger, a second | 0.1 simulated, 0.4 real with blocks of 4 s | the same | none |

**A surprise:** the rows of the bad fifth are as bad as the common gap. Earlier runs drew the fifth at random, and had a p99 under 200. Take the 20 followers that gateways feed, and all the rest share a gap from which they never recover.

## The roofline

At the peak the log grows by 8.8 MB/s, in a few hundred fragments and 40 bundles. The processor's figures are arithmetic on the lab's `quiet` costs.

| A follower, each second | Least | Why | Today | Prototype |
| --- | --: | --- | --: | --: |
| Bytes in, and on average out, for each of the log | 1.30 | 1.25 for the loss, and 48 bytes of headers in 1,200 | 1.45 | 1.52 to 1.58 |
| Datagrams sent | 9,500 | The same | 10,600 | 11,100 to 11,600 |
| Wake-ups | 80 | One to receive and one to write, for each bundle | | |
| Cores: decoding and hashing | 0.022 | 2.45 ns a byte | | |
| Cores: sealing and sending | 0.026 | 2.2 ns a byte and 139 a datagram | | |
| Cores: receiving and opening | 0.011 | 1.0 ns a byte and 209 a datagram | | |
| Cores: storing, and wake-ups | 0.006 | | | |
| Cores in all | 0.065 | A leaf, which sends nothing, needs 0.039 | 0.084 | 0.094 to 0.097 |

So on those machines 0.05 is below the roofline for the mean follower. It can be met only where hashing and sealing are about twice as fast. Streams spare the shards' hashes, which are 0.008, and yet the prototype costs more.
It polls every 15 ms while a chunk is under way, takes each cursor on the strangers' thread, and has `net` acknowledge blocks. That was not split further.

A gateway among 64 feeds one follower with one stripe: 1.8 MB/s, 2,400 datagrams and about 0.007 core. At its cap of three times the peak on two places, that is 11 MB/s and 0.04 core, for any number of followers.
In the runs with 20 gateways, each took 0.258 core with streams and 0.261 today.

### A real follower

Followers beside eight gateways, on four busy threads of an AMD EPYC, in the `dev` profile and with the lab's emulated network. The figures are from each thread's `schedstat` over 10 s.

| Threads | Idle: cores, wake-ups | At 2 MB/s: cores, wake-ups |
| --- | --- | --- |
| `net-receive`, which also runs the relay and the protocol | 0.0108, 62 | 0.0212, 162 |
| `net-timer` | 0.0030, 40 | 0.0083, 92 |
| The queues for strangers, shards and the log, and the loops' timers | 0.0007, 8 | 0.0159, 78 |
| The store | 0.0008, 10 | 0.0049, 27 |
| `api`, which answers the lab 25 times a second and calls the ledger | 0.0088, 90 | 0.0137, 176 |
| The lab's wrapping | 0.0015, 41 | 0.0027, 74 |

The loaded followers were short of cores and fetching, so that column overstates the queues. Two tries at the peak's rate overloaded the gateways too, and were thrown away.
`perf` had a third of the time in the kernel, and 11% in switching tasks alone. Copying was 6%, and SHA-256, AES and the erasure code under 2% each.

- An idle follower gets 13 bundles, 37 messages and 164 datagrams a second, with 87 KB, to learn that nothing has happened. That is what to cut, by [fewer messages](#an-idle-chain).
- **The lab's own questions are up to a third of an idle follower's cost** when there are few followers. The table's `real` rows include that, so ask once a second there before judging them.

## The design

A child gives its parent a cursor and a window, and the parent sends its stripe of the log in order from there. That is both live delivery and catching up. The five trees, their search and the peer samples stay. So do bundles and shards among gateways.

### Chunks

The fragment at `(slot, sequence)` belongs to stripe `(slot + sequence / 4) % 5`. A **chunk** is a run of consecutive fragments of one stripe, at most 256 KiB unless it is a single one. A parent sends as much of it as it has, and never waits for the rest.
There is no parity stripe.

| Fragments in a chunk | Lag p50 / p99 | Wire ratio | Cores |
| --: | --- | --: | --: |
| 2 | 59 / 101 | 1.59 | 0.099 |
| **4** | 60 / 110 | 1.58 | 0.097 |
| 8 | 56 / 121 | 1.56 | 0.096 |
| 16 | 55 / 133 | 1.52 | 0.094 |

The choice matters little. Four keeps the tail short, which each level of the trees adds to. These lines were unlimited, and a slower one favours small chunks too.

A chunk is a `Segment`, so today's check verifies it by itself: the leader's signatures, the entries' roots, and the links within it. A node checks first, then passes the same bytes on, and then gives the fragments to its protocol. One that fails the check gets its sender banned.
That does not show a fragment to be saved. Only a certificate moves the log. A chunk carries the last receipts and every checkpoint among its fragments. A checkpoint that is made later follows by itself, in that fragment's stripe.
A node keeps a fragment only if it has a certificate of that slot or a later one, so a parent adds its newest to a chunk that may need it.

### Cursors and windows

```text
Cursor { stripe, generation, taken: Position, window, part }
Borrow { stripes, from, before, bytes, checkpoint }      Lent { stripes, chunks }
Chunk  { is_old }, and a Segment as its tail
```

`taken` is the end of what the child has without a gap, in all stripes. A parent keeps for each child how far it has sent, and the sizes of the chunks above `taken`. It sends while those are less than the window.
`taken` runs at most 16 MiB ahead of the log, which lets an adopted tail through and makes a slow disk slow the stream.

The window is 1 MiB for a stripe, and twice that in the follower's own. A cursor goes after each 256 KiB, and every 0.8 s, and renews the lease. A node keeps its unfinal log and 8 MiB more in memory, and reads older fragments of just one stripe from its store.
A gateway's source is its own saved log, with at least 15 ms between two sends.

**The design had more: `have`, `after`, a hash in the cursor, and five rules for rewinds.** None was needed. Positions are dense and fragments name their parents, so a child sees its own gaps.
A parent passes chunks on in whatever order they come, and one that arrives below what it has sent goes at once, outside the window. That one rule covers reordering, a parent that skips, and rivals:

- The first fragment for a position is passed on. Every one goes to the protocol, so two make a proof.
- Whatever the protocol puts in the log replaces the cached rival, and goes to the children as a late chunk.
- A follower whose *saved* log has lost within one slot cannot find the fork by streams. After 1.5 s it fetches, with the gateways' code.

### Parity and pacing

| What carries the chunks, to 60 followers | Lag p50 / p99 | Wire ratio | Cores |
| --- | --- | --: | --: |
| Today's shards in parcels | 54 / 91 | 1.45 | 0.084 |
| **`Bulk` blocks** | 60 / 110 | 1.58 | 0.097 |
| `Urgent` blocks | 59 / 103 | 1.81 | 0.093 |
| Links, `Light` | 58 / 100 | 1.65 | 0.094 |
| Links, `Sure` | 61 / 102 | 1.80 | 0.098 |

Links can carry it, and gain 10 ms. But a link exists only between peers that give each other priority, which would put strangers on a gateway's loop and at the rank of its votes. `Bulk` has what is needed as it is: parity by the measured loss, repair,
a window that gives way to a queue, the last place in the node's budget, and a gateway's ration. So followers need neither parcels nor top-ups, and **streams have no repair of their own** beyond asking another.
Parcels stay among gateways, where nothing else was tried.

The price is 0.1 of wire ratio and 20 ms of p99. **In bursts it is higher.** These runs have losses in runs of four, on gigabit lines:

| | Lag p50 / p99 | Wire ratio | Cores |
| --- | --- | --: | --: |
| Today | 76 / 125 | 1.55 | 0.094 |
| `Bulk` blocks | 74 / 130 | 2.04 | 0.115 |
| The same, borrowing after 100 ms and not 50 | 73 / 148 | 1.87 | 0.107 |
| Links, `Light` | 75 / 126 | 2.21 | 0.112 |

`net` sends parity for the worst run that is likely, where parcels leave that to a top-up. So give `Bulk` a leaner aim for large blocks, which helps every fetch too. It is one constant, and was not tried.

### Asking another

A stripe is **overdue** when a later fragment has been here for 100 ms and one of this stripe is missing below it. When the log has stood still for 150 ms, or 600 on an idle chain, all are.
The child then sends `Borrow` to another parent, its sample, the stripe's own parent, and last a gateway. The lender answers at once with what it has, and keeps no state. Loans begin at 256 KiB and double while they help.
A parent gets a strike only when a lender's chunk has come first. The prototype's figures for the wait:

| Wait | No fault: lag p50 / p99 | Wire ratio | Borrowed, Mbit/s | A fifth dead: the others' p99 |
| --- | --- | --: | --: | --: |
| 50 ms, as in the other tables | 60 / 110 | 1.58 | 2.9 | 198 |
| **100 ms** | 59 / 124 | 1.52 | 0.2 | 217 |

The longer wait all but ends needless loans, and still meets the target. Catching up was measured only with the shorter.

**Under overload, borrowing fed itself.** What was overdue was only unread, and followers borrowed 15 Mbit/s. `8adc036f` added a follower's own lag to the wait, which took that to 4. But 500 followers then caught up at 13 MB/s and not 23,
probably since trees that an outage has broken need their loans. 
The build needs no clock for this. A chunk is marked *old* once it has waited 200 ms at any node. A follower that gets mostly old chunks is behind, and borrows only when its other stripes are quiet and the parent has sent nothing for 250 ms.
So one that is limited by its own line or processor hardly borrows: 2 to 5% of its chunks under overload.

### The top places

When the followers at the top are gone, nobody below has anything to lend. Audits and leases take seconds to free their places, and a complaint proves nothing. So a gateway needs no proof.

A follower whose parent is fed by a gateway, and that has borrowed twice in vain or heard nothing, complains to a gateway of its stripe. That gives it the **spare place** at once, and refers other seekers to it.
Two seconds later the gateway drops its oldest child, and the spare place is free again. This alone mended the loss of all 20 top places, dead or withholding, and it replaces the audits.

Anyone can complain, and so take a place. `relay/src/places.rs` has the defence.

### Why a slow child or stripe holds up nobody

- Each child has its own cursor and window, and its own queue in `net`. One that lags is served from the disk, and costs its parent no memory.
- A node passes on its stripe as far as it has it, whatever the others do, up to its window. The oldest chunk that anybody lacks is inside the window of everyone above, so no cycle can wait on itself.
- The window does tie the stripes together after 0.6 s. Borrowing is what cuts that tie.
- A follower that is behind keeps its parents and children. There are no rests, and no place closes for lateness. Children that find a quicker source leave by themselves.

| 12 of 60 followers | Variant | The others' lag p50 / p99 |
| --- | --- | --- |
| are slow, at the top | as designed | 66 / 148 |
| | no borrowing and no spare place (`WAIT_MS=0`) | **1,540 / 4,817, and all stall** |
| pause for 1.2 s in every 2 | as designed | 66 / 128 |
| | a parent waits for its slowest child (`LOCKSTEP=1`) | 75 / 412 |

The stall is the one that an earlier, rougher patch had met. One stripe without a source stops every window. So a stripe must always have a second way, and that test belongs in CI first.
A first try at slow children made them stutter on 0.16 core, and showed little (674 against 797 ms), since that left all followers short.

### Rations

| | Cap |
| --- | --- |
| Old chunks to one child | 16 MB/s |
| Loans | 24 MB/s from a follower, 6 from a gateway |
| All that a gateway sends to followers | 48 MB/s on the wire. Among few gateways each feeds all five stripes, so the first choice of 24 carried only 16 MB/s of log. |
| Cursors that a gateway reads at once | 1,000 a second. The rest wait with other strangers' messages. |

### An idle chain

A gateway keeps empty fragments until they fill a chunk, or for 400 ms. It goes by the log and not by a timer, so all five stripes move together and nobody sees a gap. The streams then cost a follower at most 12 messages a second, where bundles took 50.

## What the build measured

Single runs with seed 1, shortened as below. Each line adds one change to the last, with 60 followers in `all-behind`.

| Change | MB/s | Wire ratio |
| --- | --: | --: |
| The first build (`d2a62d06`) | 16 | 1.85 |
| No strikes while all are behind, and a probe when a silent peer is heard | 18 | 1.86 |
| The transport probes every 200 ms and not every second, and a parent begins again after 1.8 s without a cursor | 21 | 1.84 |
| Cursors every 120 ms in a stall, and "behind" judged by most stripes (`6d3ec43f`) | 21 | 1.73 |
| The same with four windows in the own stripe, not kept | 18 | 2.06 |
| A stalled top of a tree stays below its gateway, and leaner parity (`2f12d9fd`) | **32** | 1.62 |

**The wrong guess was that windows limit catching up.** The stream itself runs at 45 MB/s and more. Half of the time went before the first byte: sessions slept until their next probe, the transport took the outage for a full queue,
and followers at the top had left their silent gateways for peers that were just as stalled.

| Row | Before | Built | Target |
| --- | --- | --- | --- |
| All of 60 behind, MB/s | 3.5 | 32 | 26 |
| All of 500 | 2.5 | **20**, level after 1.7 s | 26 |
| All of 2,000 | | **not run** | 26 |
| `all-cut-off`, level after | never | 3.4 s | 6 s |
| `common-gap`, lag p99 | 8,552 ms | 705, in a run half as long | 2,500 |
| `followers-overloaded` | never level | **the median is 4.9 s behind, 11 s after the surge** | level in 10 s |
| Lines of 10 Mbit/s, 6.6 MB behind | | level after 13 s, where the line allows about 10 | |
| Lines in the relay, and in fetching, without tests | 3,589 and 652 | **5,157** and 393 | fewer |

## What stands in the way

**Overload.** The row needs 5.4 MB/s from followers on 0.17 core, and they take in 3.9. The guess was that those with eight children set the pace. But shedding children beyond five or four (`6221d59c`) gave 3.9 and 3.5,
and the median follower's 0.063 core is close to the busiest one's 0.077. So all are probably full, with the tunnel taking the rest: it charges about 125 µs for a send and 8 for a datagram. What is left to try is fewer sends, above all reports.
The prototype did better here, with 18 of 30 level within 16 s, and that difference is not explained. In it, windows of 512 and 256 KiB were worse than 1 MiB.

**500 followers.** Windows of 2 MiB (`83a481a1`) gave 19 MB/s, so they are not the limit. Each level of the trees probably adds its own waking to a run of only 1.3 s. That was not traced.

**Eight gateways.** Twenty followers that miss 16 MB catch up at 18.5 MB/s, and are sent 2.3 times the log. The gateways shed places as the rate rises, so most followers change parents just as they return.
The test of this in `simulations.rs` is still expected to fail.

**Real processes** ran only on four saturated threads, in the `dev` profile: 8 gateways and 12 followers at 2 MB/s. Half of the followers were down for 7 s, and a leader lied. No run had a violation.

| | Lag p50 / p99 | Those that returned | Slowest proof, ms | A follower's cores |
| --- | --- | --- | --: | --: |
| Before the streams (`cfc83538`) | 323 / 6,226 | 4.0 MB/s, and two never level | 562 | 0.044 |
| `f801fc6a` | 122 / 2,540 | 7.0 MB/s, level in 3.7 s | 140 | 0.049 |

An earlier run beside a compiler left every follower seconds behind. Gateways read cursors and pages on background threads then, which is the likely cause, and `f801fc6a` changed that.
An idle follower takes **0.023 core** with the lab's questions and its emulated network, and sends 0.5 Mbit/s. The streams are a small part of that, and the rest was not split. Nobody has measured the peak.

## The runs

The prototype is `ef63871d`, and `8adc036f` and `78889507` change its waits. Start from the last. Its settings are variables such as `STREAMS_WAIT_MS=0`, and `crates/node/src/streams.rs` lists them. The build's runs of catching up last 7 to 9 s.

| Runs | Scenario and `--set` |
| --- | --- |
| No fault | `followers-fifth-bad`: `followers=60 duration=3 warmup_s=4 genesis.block_ms=2000 fault=[]`. Bursts and the killed leader have `duration=4`. |
| A bad fifth | The same scenario with `duration=7 warmup_s=4 genesis.block_ms=2000` and `fault.action`. Among 60, also `fault.count=12`. |
| Pauses | As among 60, with `duration=6 fault.target=followers fault.action=pause fault.for_s=1.2 fault.every_s=2` |
| Catching up | `common-gap`: `duration=10`. `all-cut-off`: `duration=18 genesis.block_ms=4000`. `all-behind`: `duration=9`. |
| Overload | `followers-overloaded`: `duration=22 genesis.block_ms=4000`, or 20 to 24 s |
