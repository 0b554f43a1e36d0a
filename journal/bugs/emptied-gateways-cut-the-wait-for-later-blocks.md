# Emptied gateways cut the wait for later blocks to 3 s

**Found by** the tester "b1", a model, in the first form of [the guard against forks](../asking-for-later-blocks.md).

**How it showed.** The replicas were restored, and six gateways of eight emptied. The two that had the last block started 8 s after the replicas, and the ledger had forked by then.

**Cause.** A starting replica serves its backup's last block. The emptied gateways fetched it and gave it back, which counted as a quorum with blocks. And where the backups had no block, empty answers counted on a chain of any age.

**Fix.** A gateway stores and signs the height of the last block that reached it as news, within 3 s of its time. It counts towards the quorum only if that is the replicas' last block or the one before. Empty answers never count.
Dropping the short wait lost: with one gateway down, saving would then resume 22 s after a long power cut, where 10 s are promised. Serving no block during a start lost too, since nodes catch up from a lone replica.

**Cost.** Gateways whose clocks are over 3 s off, or a ledger that takes that long to sign, make no quorum. A start beside a dead gateway then takes 20 s.

**What is left.** Gateways of 0.6.0 give no answer, so new replicas that all start beside them wait 20 s. Those keep no signed block through a restart, so nothing sound could end that wait sooner.

**Tests.** `memory::emptied_gateways_that_get_their_block_…` and `inquiry::tests`. The cases `emptied-gateways-echo-a-restored-replicas-block-and-the-ledger-forks` and `empty-answers-cut-the-wait-of-replicas-restored-to-before-block-1`.
