# Restored replicas forked the ledger while the gateways were down

**Found by** a model that checked the bound of the fix before. It was known issue K59.

**How it showed.** All replicas came back on backups, and the gateways 35 s later. The replicas had gone on after 20 s, from below a settled block.
`tidewater rejoin` also went on from a copy beside a silent replica, which may have had later entries.

**Cause.** A replica never looked whether its folder was its own, so it had to treat every start as one after a power cut.

**Fix.** It [notices](../noticing-a-restored-replica.md) copies and old snapshots of its volume. A majority of those waits for every gateway and archive, and `rejoin` refuses without `--restored`.

**Still open.** Snapshots of whole machines, and backups of release 0.6.0 on machines with no note.

**Tests.** `last_blocks::replicas_on_backups_wait_…`, `…_have_moved_or_were_emptied_…`, `the_notes_beside_their_keys_…`, `restore::every_way_to_put_an_older_folder_back_…`,
`restarts::two_replicas_that_restart_beside_a_dead_one_…`, and the case `restored-replicas-fork-the-ledger-while-the-gateways-are-down`.
