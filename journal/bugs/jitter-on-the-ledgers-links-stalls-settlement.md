# Jitter on the ledger's links stalled settlement

**Found by** the tester `stall`, a model, in 0.4.0. The audit's `jittery-handoffs` had shown it with seed 11601, with no cause known.

**How it showed.** Packets to and between replicas took 10 to 30 ms, with no loss. 745 of 6,118 promises settled, and one waited 53 s.

**Causes.**

1. The congestion controller took any round whose quickest trip was 10 ms above the quickest ever for a queue. Under jitter that is every round, so the window fell to 12 packets.
2. quinn takes a packet for lost once three later ones are acknowledged, and its receiver drops one that 128 have overtaken.
3. Under loss, quinn keeps all that follows a lost packet in its send buffer. That was limited to two windows, so the window was seldom full and hardly grew.

**Fix.** [The design and its measurements](../jitter-on-the-ledgers-links.md) have the detail. A socket under quinn puts packets back in order. A queue now counts from the longest trip of a round that has filled the window.
The send buffer grows with the path's loss.

The same change ends three smaller faults that a review had suspected: losses from before a cut were counted after it, a probe could not leave after a large cut, and each attempt to connect took 3 MB for reading.

**Cost.** A full line of 10 Mbit/s keeps a queue of 29 ms, where it kept 12. On a path that reorders, a loss holds up later packets for as long as packets have been late, 200 ms at most. Each packet is copied twice more,
and a connection can hold half its receive window in packets that wait.

**Tests.** `quic::tests` in `crates/ledger-client`, in virtual time. The case is `jitter-on-the-ledgers-links-stalls-settlement`.
