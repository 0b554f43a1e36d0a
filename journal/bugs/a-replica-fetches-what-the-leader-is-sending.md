# A restarted replica never caught up on a line that carried the load

**Found by** the tester "ledger", a model.

**How it showed.** At 2 MB/s, a replica on a line of 30 Mbit/s kept up. After ten seconds away it stayed unready for good. Nearly half of what its line brought were doubles.

**Cause.** It fetched any piece that had not come a second after its batch, while the leader was still sending that piece. The doubles made the next pieces late too. Two of its own tasks could also fetch one piece at once.

**Fix.** Before it fetches a recent piece, a replica asks the leader, which answers once it is not sending that piece. No sending begins after a batch is accepted, so none is doubled. One task at a time mends a file.
A longer delay before fetching lost, since any fixed one is too short for some line. A leader of 0.6.0 refuses the question, and the replica fetches as before.

**Cost.** One round trip for each piece of the last 256 slots that a replica lacks.

**Tests.** `uploads::a_replica_does_not_fetch_a_piece_…`, and the case `restarted-replica-never-catches-up-on-a-line-that-carries-the-load`.
