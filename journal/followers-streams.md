# Followers' streams

This is a design with a measured prototype. **It is not built yet.**

## The problem

On 251 machines, 2,000 followers fell behind at the peak and stayed there. The relay pushes only what is new, and a follower fetches what it has missed, one page at a time, from whoever has it.
When all miss the same stretch, only the gateways have it, and more followers add demand and no supply. The gap closes at 2 to 4 MB/s while the log grows by 8.8.

The lab could not show this. It gave one figure for lag, mixed restarted followers with the rest, and let simulated followers read the ledger without limit. It now reports [each group's catching up](../docs/reference/lab.md#followers), and one command runs the targets:

```sh
scripts/followers-table target/release
```

All figures here are single runs at 20% loss, with seed 1, in virtual time unless they say otherwise. "Today" is `857df3ad`. The prototype's runs are shorter, as [listed below](#the-runs).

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

The fragment at `(slot, sequence)` belongs to stripe `(slot + sequence / 4) % 5`. A **chunk** is up to four consecutive fragments of one stripe, at most 1 MiB unless it is a single one. A parent sends as much of it as it has, and never waits for the rest.
There is no parity stripe.

| Fragments in a chunk | Lag p50 / p99 | Wire ratio | Cores |
| --: | --- | --: | --: |
| 2 | 59 / 101 | 1.59 | 0.099 |
| **4** | 60 / 110 | 1.58 | 0.097 |
| 8 | 56 / 121 | 1.56 | 0.096 |
| 16 | 55 / 133 | 1.52 | 0.094 |

The choice matters little. Four keeps the tail short, which each level of the trees adds to. These lines were unlimited, and a slower one favours small chunks too.

A chunk is a `Segment`, so today's check verifies it by itself: the leader's signatures, the entries' roots, and the links within it. A node checks first, then passes the same bytes on, and then gives the fragments to its protocol. One that fails the check gets its sender banned.
That does not show a fragment to be saved. As today, only a certificate moves the log. A chunk carries:

- the last receipts among its fragments, and every checkpoint among them;
- the newest checkpoint of that stripe that the child has not been sent, since a checkpoint is made after its fragment has left;
- for a slot that is ahead of the clock, a certificate of that slot, as bundles do.

A parent can leave fragments out, or send a leader's that were never saved. Either is a gap to the child, which asks another.

### Cursors and windows

```text
Cursor { stripe, generation, checkpoint: Position, taken: FragmentId, have: Position, window: u32, part }
Borrow { stripe, checkpoint: Position, taken: FragmentId, have: Position, until: Position }
Chunk  { stripe, generation, after: Position }, and a Segment as its tail
```

`taken` is the end of what the child's protocol has connected to its log, in all stripes. `have` is how far it has this stripe. A chunk says that the stripe has nothing between `after` and its first fragment, so chunks can arrive in any order.

A parent keeps for each child what it has sent, and the sizes of the chunks above `taken`. It sends while those are less than the window, and at least one. So a slow processor or disk slows the stream, and nothing is dropped.
The prototype counted from the last certificate. That would stop at an adopted tail that is longer than the window.

The window is 1 MiB for a stripe, and twice that in the follower's own, so 6 MiB in all. A cursor goes after each quarter of a window, and every 400 ms. It renews the lease, so `Renew` goes.
The first and those while catching up are `Urgent`, and the rest `Gossip`. Smaller windows waste less under overload, but carry less: see [the open points](#not-settled).

A node keeps the chunks above its second last checkpoint in memory, up to 32 MiB, and reads older ones from its store. The prototype read all five stripes there. The store's rows have the headers, so it can pass over four.
A cursor below a node's first fragment gets `Refuse`. A follower that three parents refuse so reads the ledger.

A gateway's source is its own saved log, with at least 15 ms between two sends. A witness then needs no shards for its followers.

### Rewinds and rival branches

This part was not in the prototype. Two branches can fill one position, so `taken` has a hash.

1. A parent whose log reaches `taken.position` and has another fragment there starts again from the child's `checkpoint`. It does so once for each `generation`.
2. A parent whose own log is rewound drops its chunks above the fork, and moves each child's place back to there.
3. A child that is rewound, or gets a second fragment for a position, sets `have` to `taken` and raises `generation`. It ignores the `after` of older generations' chunks, and at most once a second starts again so.
4. A fragment whose parent's hash is missing is a gap, even if that position is filled. The child borrows from its `checkpoint`.
5. Every fragment that verifies goes to the protocol, so two for one position make a proof. Only the first is passed on. Proofs and the comparing of headers keep their own path.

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

A stripe is **overdue** when a later fragment has been here for 100 ms and one of this stripe is missing below it. While the parent is still delivering, the wait is four times that. After 150 ms with no new fragment at all, every stripe is overdue.

The child then sends `Borrow` to one of its other parents, each in turn, and every fifth time to its sample. It goes back first to one that has helped. All of them hold the whole log, and have a session with it already.
The lender sends what it has of the stripe up to `until`, within half a window. A loan lasts 100 ms, and a follower gives six at once.

A parent gets a strike only when a lender's chunk has come first, and is replaced after four, as today. So when all are behind, nobody is blamed and the trees stand.

| Wait | No fault: lag p50 / p99 | Wire ratio | Borrowed, Mbit/s | A fifth dead: the others' p99 |
| --- | --- | --: | --: | --: |
| 50 ms, as in the other tables | 60 / 110 | 1.58 | 2.9 | 198 |
| **100 ms** | 59 / 124 | 1.52 | 0.2 | 217 |

The longer wait all but ends needless loans, and still meets the target. Catching up was measured only with the shorter.

**Under overload, borrowing fed itself.** What was overdue was only unread, and followers borrowed 15 Mbit/s. `8adc036f` added a follower's own lag to the wait, which took that to 4. But 500 followers then caught up at 13 MB/s and not 23,
probably since trees that an outage has broken need their loans. So the lag is added only while the node reads over 50 ms late for want of a core (`78889507`). That has both gains.

### The top places

When the followers at the top are gone, nobody below has anything to lend. Audits and leases take seconds to free their places, and a complaint proves nothing. So a gateway needs no proof.

A follower whose parent is fed by a gateway, and that has borrowed twice in vain or heard nothing, complains to a gateway of its stripe. That gives it the **spare place** at once, and refers other seekers to it.
Two seconds later the gateway drops its oldest child, and the spare place is free again. This alone mended the loss of all 20 top places, dead or withholding, and it replaces the audits.

Anyone can complain, and so take a place. The prototype has no defence. Build these, and test them with a liar that complains all the time:
the newcomer must have another address than the child that it replaces, and that child keeps its place if it complains within the two seconds. Its old stream runs until then, so its tree has no gap.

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

### Gateways' caps

| | Cap |
| --- | --- |
| Places | Today's, which is one among 64 gateways, and the spare one |
| Loans | One at a time |
| Bytes to followers | One ration in `net`, as `Bulk`. It is 8 MB/s today, and a place needs 8 for three times the peak. Make it 8 for each place. The prototype had 24 in all. |
| Disk | The background thread that serves strangers today |
| Messages | Cursors of children, and all else within today's 20,000 a second |

### The ledger's blocks

This part was not in the prototype. A follower calls the ledger for each block, for the time, and for epochs, slashings, proofs and adoption. All of these but the time and the adoption can be verified from the genesis.

1. `Cursor` in a follower's own stripe also has `height`. A parent with a later block sends `Ledger { head, epochs, slashings }`: the next signed block after that height, any signed epochs that it announces, and the proved answer on slashings if that has changed. Gateways get these as today.
2. `settle` takes them through the checks that it runs on the ledger's answers. A follower then passes them on. It keeps the last 64 blocks for that, and one that is further behind asks the ledger.
3. `Head::epoch` and `Head::slashed` are unsigned, so a parent can hide either. A schedule that is about to end shows the first. Proofs flood by their own path, and a follower asks its other parents in turn, one for each block.
4. With no block for a block's time and 5 s, a follower asks its other parents, then a gateway, and then the ledger. It does so at a random moment in the next block's time, and stops when a parent delivers again.
5. Ledger time comes from the gateways' answers to `WantEnd`, and adoption is read only when a status asks for it. A stalled chain still sends followers to the board, since a sign-off may need their copies.

### An idle chain

An idle leader's empty fragments reach a follower as one chunk for each bundle, where today there are two or three copies. Let a gateway pass on fragments without entries only every 400 ms, and give the silence of 150 ms only to a stream that had entries in the last second.
With cursors once a second while nothing is overdue, that leaves about 15 messages a second of today's 58. This is arithmetic. A follower is unready after 1 s without news, so no longer pause will do.

### Beside 0.5.0

The new messages are new kinds, which 0.5.0 ignores. A stream's `Subscribe` is one of them, so old and new followers form separate trees, and no node translates.
`relay/src/legacy.rs` has all that the next release deletes:

- A new gateway still takes old followers as children and pushes their shards, and as leader heeds `Feeding`.
- A new follower that has found no stream for 2 s also subscribes in the old way, as a leaf. It reads shards with the gateways' code, and offers streams to others as if it were a gateway.
- Any node answers a follower's `Fetch` with one page, within the ration.

Old followers lose places as their peers upgrade, and fetch more. Nobody has tried this. `scenarios/upgrade.toml` needs enough followers to have two levels.

### What goes

The counts are estimates, without tests. Today the relay has 3,589 lines, and fetching with its helpers in the node about 1,070.

| Where | What | Lines |
| --- | --- | --: |
| `relay` | `audit.rs`; `Capacity`, rests and shedding; the standby; followers' requests for shards and their debt; the budgets; judging by bundles | 480 |
| `relay` | Stripes of shards, `Feeding` and `feed_children`, once `legacy.rs` goes | 150 |
| `protocol` | `repair/{gaps,pages,sources}.rs`, and followers' paging, back-off and serving above a gap in `repair.rs` | 360 |
| `safety`, `node` | `stretch_after`, `is_nearly_full`, the backlog's half of `starvation.rs`, followers' parcels | 110 |
| New | Streams, about 600, where the prototype has 400; the ledger's blocks, 150; `legacy.rs`, 50 beyond what moves there | +800 |

Gateways keep `Fetch`, for handoffs and their own catching up.

## Three engineers

Land `streams/wire.rs` and these signatures first. `Streams` is free of I/O, like the rest of the relay, and `Relay` owns it.

```rust
// In: what the node has checked or stored.
fn receive_chunk(&mut self, now: Now, from: PublicKey, head: ChunkHead, segment: Segment, bytes: Bytes);
fn log_grew(&mut self, now: Now, saved: &Segment, taken: FragmentId);
fn log_rewound(&mut self, now: Now, fork: FragmentId);
fn read_done(&mut self, now: Now, stripe: Stripe, after: Position, chunks: Result<Vec<Segment>, Pruned>);
fn ledger_grew(&mut self, now: Now, news: Arc<LedgerNews>);
// Out, beside `Send`.
Output::Check { from, head, bytes }     // decode and verify, then call receive_chunk
Output::Read { stripe, after, bytes }   // from the store, off the loop
Output::Ledger(Arc<LedgerNews>)
// Between the streams and the trees.
fn parent(&self, stripe) -> Option<PublicKey>;   fn is_child(&self, key, stripe) -> bool;
fn score(&mut self, stripe, was_first: bool);    fn complain(&mut self, stripe);
```

| | Files | Done when |
| --- | --- | --- |
| Streams | `relay/src/streams/{wire,cache,sending,receiving,borrowing}.rs` | Tests of the state machine: any order of chunks, a stripe with no source, a slow child, a skipping parent, each rule of rewinds, and every bound |
| Trees and gateways | `relay/src/{parents,children,gateways,legacy}.rs`, the deletions in `relay`, the lab's liars | The three rows of the bad fifth, a liar that complains, followers behind NAT, and the upgrade |
| The node | `node/src/{relaying,serving,inbound}.rs`, a read by stripe in `store` and the lab, `settle`'s source of blocks, the deletions in `protocol` | No calls to the ledger, the `real` rows, restarts, and the rows of catching up |

`protocol` must tell the relay what it has saved and connected without running the relay's turn inside its own, which would deadlock on `inspect`.

## Not settled

**Overload misses its target.** These are 30 followers on 0.17 core, of which the tunnel takes much. The surge ends at second 8.

| Variant, of `8adc036f` unless named | Median age at second 20, s | Wire ratio | Borrowed, Mbit/s |
| --- | --: | --: | --: |
| `ef63871d`, whose wait ignores the lag (at second 18) | 7.4 | 1.83 | 15.1 |
| Half the lag is added to the wait | 2.8 | 1.75 | 5.1 |
| All of it, a wait of 100 ms, and chunks of 8 | 1.4 | 1.76 | 4.3 |
| `78889507`, with chunks of 8 and cursors read at once | 2.0 | 1.78 | 4.7 |
| The same, with windows of 512 KiB | 4.7 | 1.50 | 1.3 |
| No borrowing, and chunks of 8 | 4.7 | 1.47 | 0.2 |
| Half the lag, and windows of 512 KiB | 4.7 | 1.47 | 1.6 |
| Half the lag, and windows of 256 KiB | 7.4 | 1.30 | 0.7 |

Unlike today, they do recover. The guess was that smaller windows would help, by keeping the socket from overflowing. They left the processor partly idle instead. Here the ratio counts the whole log, so it is low for those that stay behind.
The next guess was that cursors wait in the strangers' queue, but reading them at once changed nothing. What is left to try is the cost of each datagram, and why a ratio of 1.5 becomes 1.8 here.

**500 followers catch up at 23 MB/s, not 26.** They are level 1.3 s after their return, and that includes finding their parents again. They are sent 2.25 times the log in that run, 12 Mbit/s of it as loans.

One run with a leader killed at 1.9 s had a lag of 65 / 133, against 63 / 220 today. **Not tried at all:** 2,000 followers, lines under a gigabit, restarts, lying leaders, and real processes.

## The runs

The prototype is `ef63871d`, and `8adc036f` and `78889507` change its waits. Start from the last. Its settings are variables such as `STREAMS_WAIT_MS=0`, and `crates/node/src/streams.rs` lists them. A gateway's fetches are unchanged there, and a follower's are dropped.

| Runs | Scenario and `--set` |
| --- | --- |
| No fault | `followers-fifth-bad`: `followers=60 duration=3 warmup_s=4 genesis.block_ms=2000 fault=[]`. Bursts and the killed leader have `duration=4`. |
| A bad fifth | The same scenario with `duration=7 warmup_s=4 genesis.block_ms=2000` and `fault.action`. Among 60, also `fault.count=12`. |
| Pauses | As among 60, with `duration=6 fault.target=followers fault.action=pause fault.for_s=1.2 fault.every_s=2` |
| Catching up | `common-gap`: `duration=10`. `all-cut-off`: `duration=18 genesis.block_ms=4000`. `all-behind`: `duration=9`. |
| Overload | `followers-overloaded`: `duration=22 genesis.block_ms=4000`, or 20 to 24 s |
