# One bad byte on each gateway stopped settlement for good

**Found by** the tester `upgrade`, a model, in 0.4.0.

**How it showed.** The ledger was down for 80 s, and each of eight gateways had a flipped bit in another unsettled fragment. One of about 870 entries settled, though each fragment was whole on seven.

**Causes.**

1. A read of 2 MiB failed as a whole at one bad frame. So no gateway uploaded even what lay before its damage, and none could have served it to a peer.
2. The poster judged another's upload by reading the fragment after it, and remembered a failed read as "not on the log".
3. Nothing fetched a damaged fragment again.

**Fix.** `Log::intact_after` stops short of a bad fragment and leaves a bad certificate out. The poster and the server of old log use it. The poster judges uploads by the index, and remembers no failure.
Every read notes the bad frames that it meets. A gateway asks random peers for those that held unsettled fragments, with the `Fetch` that 0.4.0 answers too, and writes each copy in its old place.

**Considered.**

- Appending the copy to the journal would have needed a new kind of record, which 0.4.0 cannot read. A fragment's id fixes its length, so it fits its old place.
- Certificates are not repaired. A peer's can have other signers, and so another length, and the next checkpoint covers the same.
- `read_after` itself was first made lenient. The store's model test refused that, since it asks for all certificates or an error. The lenient read got a name of its own, and the test stayed.

**Cost.** None while nothing is damaged. A repair writes two blocks again that hold other records, so a power cut just then can widen the damage by those.

**What stays.** A damaged index of unsettled log is not rebuilt unless it covers the last 33 slots, and an unreadable sector that a fragment shares with other records is not written over. Other gateways upload those parts.
Nothing looks for damage that no read meets.

**Tests.** `gateways_that_each_have_another_damaged_fragment_repair_it_and_settle` on real processes, and the store's `repair::` tests. The case is `one-bad-byte-on-each-gateway-stops-settlement-for-good`.
