# Packets that came twice stalled settlement

**Found by** a model that stressed 0.6.0 (N1.9), which also proved the cause and wrote the patch. 0.5.0 has the bug too.

## How it showed

With 20% loss and 2% of packets delivered twice, the ledger took in 0.5 MB/s of 3. On 71 machines, half the log was unsettled minutes later.

## Cause

The buffer that puts QUIC's packets back in order passed a second copy of a held packet on at once. Its acknowledgement made the sender take all that was still held for lost, and cut its window.

## The fix

A copy waits in its place, like the first. Dropping it would be simpler, but the buffer reads packet numbers before anything has checked them, so a stray packet could then shut out a true one.

No test of any transport had duplicates. The ledger's simulated paths now have them, the gateways' links and the followers' streams get them in `simulate`, and `scenarios/duplicates.toml` has them on real processes.

**Cost.** Copies count towards the buffer's bound on memory.

**Tests.** `ledger-client::the_peak_passes_loss_reordering_and_duplicates_together`, `a_copy_of_a_held_packet_overtakes_nothing`, `lab::a_lossy_chain_that_reorders_and_duplicates_…`, and the case `duplicated-packets-on-the-ledgers-links-stall-settlement`.
