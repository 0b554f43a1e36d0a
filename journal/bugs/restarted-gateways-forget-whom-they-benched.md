# Restarted gateways forget whom they benched

**Found by** the tester `weather`, a model, with `restarted-gateways-forget-whom-they-benched`.

**How it showed.** Three of 20 gateways were dead and benched. Two more witnesses died, and four bystanders restarted on their own disks. The chain waited for good with 15 gateways up.

**Cause.** Benches were kept only in memory. The four sealed as if they had admitted all, which left no quorum that did without the dead.

**Fix.** A bench goes into the same record as its arming vote, so both are synced before the vote leaves.

**Cost.** Ten bytes for each armed slot with a bench, and no further sync. Release 0.4.0 cannot read such a record, and a node may go back until new rules are ordered. So only benches of version 6 are stored, and a chain of version 5 has the bug until it adopts.
A file beside the journal could have served version 5 too. It was not built, since it would be a second place for votes, and of no use after the adoption.

**Tests.** `benches_outlast_a_restart`, which failed before, and `a_bench_is_journalled_with_its_vote_from_version_six_on`. The model check now has voters that restart and remember, and
`the_bench_of_a_failed_attempt_counts_for_its_own_slot_alone`.
The first test began with the 2 s of its neighbours, which left no time for the restart: with the fix it took up to 2.1 s. It asks for a takeover without the benched, before the dead return at 3 s.
