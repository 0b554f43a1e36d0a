# A start deleted sound final entries behind one bad bit

**Found by** the tester `t-record`, a model, in 0.4.0.

**How it showed.** Each of eight gateways had a flipped bit in another settled entry. Twenty later entries were final, whole on all disks, and unsettled, since the ledger was down. All gateways restarted, and the twenty were on no disk.

**Cause.** Recovery cuts the journal at damage in the part that it reads, and deleted all that followed. It counted on peers for the rest, and they had done the same.

**Fix.** The cut stays, so a journal is still a state that the node was once in. But later segments are renamed, and the end of the damaged one is copied, to files named `*.cut`. On a full disk that segment is renamed too.
The running node finds the whole fragments and certificates in them, and offers them to itself through the checks for a peer's messages. They connect once the gap is filled. The files are deleted once the settled log has passed
both their end and the time of the start.
[Three later bugs](cut-files-and-sign-offs.md) changed what is offered, and when the room is freed.

**Considered.** Opening a journal with a hole would keep more in place. But a gateway must know every id of the last 33 slots before it votes, and the hole may have held a vote, so each user of the log would have needed a new state.

**Cost.** A cut frees no room until about a minute later. A start that cuts first copies up to one segment. 0.4.0 ignores the files, and leaves them.

**Tests.** `final_entries_outlast_a_restart_of_all_gateways_with_damage_before_them`, where the damaged entries have not settled either, and `a_start_that_cuts_the_journal_keeps_every_whole_record_behind_the_damage`.
The case is `one-bad-bit-in-settled-data-makes-a-restart-delete-final-entries`.
