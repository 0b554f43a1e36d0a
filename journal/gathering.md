# Fewer wake-ups between a client and the sequencer

## The problem

`peak` kept 26 of 32 threads busy. The API's threads took 12 to 18% of the machine, and the lab's load and delay 11 to 14%. A
profile of the API showed no hot spot but the signature check, which was of one transaction at a time. The cost was in how
often things ran: each transaction woke a thread, was checked alone, took a turn of the protocol and set a timer. Then it lay in
the outbox for up to an eighth of a trip, about 3 ms, until that timer woke another thread to forward it. Each answer woke the
API's thread again. A wake-up costs 60 to 90 µs on this virtual machine.

## What changed

| Change | Commit | Share of the machine, before | After |
| --- | --- | --: | --: |
| One thread sleeps until the outbox would forward anyway, then reads all streams and checks them as one batch. Answers are written by the thread that has them. | `5d12bf5` | 12.2% | 8.3% |
| Delays of 4 ms or more are waited out by the receiver | `94a16b8` | 6.0% | 2.8% |
| The load generator uses `epoll`, 2 threads for 4, and rounds of 250 µs for 60 on a slow network | `be01826` | 5.0% | 2.2% |

That is `peak` at 25,000 tx/s for 4 s, one run of each, with `2cf0cb0` as the start. The p50 went from 45 to 39 ms and the p99 from
112 to 91. The rest of the machine was still near its limit, and took up some of the gain: the nodes' CPU for a million transactions
fell only from 864 to 813 s. Part of the delay thread's work, the sending, has moved to the threads that would do it on a real network.

The gatherer adds no wait, since the same interval was spent in the outbox before. The stage `queue` no longer sees that interval,
and fell from 2.75 to 0.24 ms for that reason alone.

## Options

- **Pacing inside Tokio.** Its sockets are registered edge-triggered for good, so a task that sleeps on a timer still costs its thread a
  wake-up for each segment. A stream's socket is therefore taken out of the runtime after the handshake. Not built.
- **Always sleeping first.** Half of `peak`'s gateways get about one transaction in an interval or fewer. There, sleeping first
  wakes the thread twice when nothing has come, and waiting on the sockets first wakes it twice when something has. The thread
  keeps an average of the lull and picks. This rests on arithmetic for Poisson arrivals, not on a run.
- **Always writing answers at once.** With thousands of connections in a fragment, that would hold up the protocol for a system call
  each. Above 3 connections or 256 transactions, the streams' own tasks write.
- **One delay thread for the machine, or the kernel's `netem`.** The first doubles the system calls, and the second needs root.
  Shared memory would have been cheapest, and would have left the kernel's cost for a datagram out of the figures.

## What the cheaper lab costs

A longer round makes the generator late by 0.27 ms at the median in `peak`, for 0.08 before. That counts in every wait, so the
figures can only suffer from it. A mailbox gives a node a second receive buffer of 4 MiB, so it overflows later than a real one.

## Wrong guesses

- That Merkle paths, encoding and hashing mattered. None of them showed among the API's twenty dearest functions.
- That the generator's cost was its writes. Two fifths was `ppoll` walking sixteen sockets on every wait.
- That a round needs no successor at once unless it filled its buffer. A stream can be held back by its TCP window instead, so a read
  of 16 KiB now counts as busy. This was changed on suspicion, while looking for a stall that turned out to be the lab's.

## Readers

The same kind of cost could be forced on a node from outside. A client may have 50,000 calls waiting, each for the log to grow, and
the thread that saves woke them all for each fragment. A limit on bytes does nothing against that. Watchers now pause for 50 µs for each
watcher that there is, so their wake-ups stay near 20,000 a second in all, up to the longest pause of 1 s (`d8b2171`). Lowering the
priority of the reading threads was rejected, since they take the journal's lock, which saving needs.
