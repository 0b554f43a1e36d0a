# `doctor` passed folders that lose their votes

**Found by** the tester `t-ops`, a model.

**How it showed.** It said "ok" and "start it" of the folder that a finished move had left behind, of a copy without `notes`, and of a folder with a damaged `incarnation`. Each start gave up the gateway's votes.

**Cause.** It rehearsed only the journal. The ledger's name for the folder, and the number in `notes`, decide too.

**Fix.** It asks the ledger which folder it takes for the gateway's, and judges that as a start would. A folder without whole `notes` is a fault, unless the ledger shows that the gateway is still on its first record.
Without the ledger's answer, the line is a note.

**Tests.** `the_doctor_passes_no_folder_that_the_ledger_or_the_peers_would_refute` in `crates/tidewater/tests/cluster/doctor.rs`, and the cases `doctor-passes-the-folder-that-a-move-left-behind` and `doctor-passes-a-copy-that-lacks-its-notes`.
