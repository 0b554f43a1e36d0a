# Jitter on the ledger's links

[The bug](bugs/jitter-on-the-ledgers-links-stalls-settlement.md) showed at one point. To see the whole kind, `crates/ledger-client/src/quic/tests` runs real connections over a simulated path in virtual time.
It sends 20 s of the peak load, 8 MB/s, with 1 or 75 ms each way, up to 100 ms of jitter each way, with and without reordering, and with no loss or 20%. `PATH_SEED` gives other runs.

Of 36 such points, the transport of 0.4.0 kept pace on 10. It did on none that reorders, even by 5 ms. The steps below were measured as they were written, and only their sum was committed.

## Reordering

Raising quinn's thresholds of loss looks like the small fix. It was not built, since quinn's receiver remembers only 128 packet numbers, and drops anything older as a possible duplicate. By arithmetic that limits a
connection to 128 packets for each span of jitter: 1.5 MB/s at 100 ms. A threshold in round trips also fits no near link with much jitter.

So `quic::reorder` restores the order before quinn sees a packet. It waits for a gap only as long as packets have lately been overtaken, so a path that only loses pays nothing. Packet numbers are encrypted, and it reads them with a share of
quinn's key. A number of our own in each datagram would have changed the wire, and this way a sender of 0.4.0 is served too.

Alone, it ended the needless repeats (1.03 bytes sent for each, from 2.2 on a line of 50 Mbit/s). It won only three more points, since the controller still took the delay for a queue.

## Delay

Jitter raises the trip of a stream above that of a lone packet, because each packet waits for the slowest before it. So no distance from the quickest trip tells it from a queue. The controller now compares like with like: there is
a queue if the quickest trip of this round exceeds the slowest of an earlier round that also filled the window. On a line without jitter the two rules are nearly the same.

Two flags for the start became one rule: well above the window at which the line last seemed full, the window doubles.

| Share of a full line that is used; median queue in ms | 0.4.0 | Now |
| --- | --- | --- |
| 10 Mbit/s, near | 0.97; 12 | 0.97; 29 |
| 50 Mbit/s, 40 ms each way | 0.92; 15 | 0.91; 20 |
| 10 Mbit/s, 40 ms, 20 ms of jitter | 0.24; 2 | 0.89; 33 |
| 50 Mbit/s, near, 20 ms of jitter | 0.06; 0 | 0.92; 20 |

At the worst point, with 75 ms, 100 ms of jitter, reordering and 20% loss, the last piece was at most 9.9 s late in 36 runs, and under 5 s in 25 of them. That is with 16 pieces on the way, as between replicas.
One gateway keeps six, and carried about half the peak there in an earlier step.

## Wrong guesses

- **Reading a packet's number relative to the highest one read.** One misreading then stayed for good. It is now relative to the highest that quinn has decrypted.
- **Trusting any packet from the peer's address.** Some runs stood at 12 packets. A packet with a random number had made all true ones seem late, probably a stateless reset. A packet now counts only with the connection's id.
- **Calling the window full only while half of it is in flight**, since quinn's `app_limited` is false while it paces. But its pace follows the window, and a near link then stayed at 10 MB/s.
- **No margin above the slowest trip.** False cuts came every few seconds. With six pieces on the way, the worst point was 29 s late or more, against 20 to 24 with a margin of a quarter of the jitter.

## What is left

- A steady queue of others' traffic passes for the path's own delay, up to 250 ms.
- A packet that is over 200 ms later than its followers counts as lost.
- Calls and Raft had their own timeouts, so settlement as a whole [still fell behind](bugs/settlement-falls-behind-on-far-links-with-heavy-loss.md) on far links with 20% loss.
