# One round of answers could miss an entry

**Found by** [the model of rejoining](../when-a-replica-may-go-on.md#the-model), by accident: a replica heard from everyone and got no log at all, although some replica had the log at every moment. It was never seen on processes.

**Cause.** The answers of one round are of different moments. Of five replicas, let A, B and C hold an entry, and A and B start on old disks. B answers A, and then gets the entry back. C restarts on an old disk, and only then answers A. A goes on without the entry, and can elect a leader with the two that never had it. No more than two had forgotten at any time.
On processes, B's recovery and C's restart would have to fit into the few seconds of one call.

**Fix.** Each answer names its process by a random number, and a start needs two full rounds in a row from the same processes. All of those ran at the moment between the rounds, and a running process forgets nothing that is committed.

**Cost.** One more round trip at a start. A restart of a replica of 0.5.0 goes unnoticed, since it names no process.

**Test.** `one_round_can_ask_each_holder_of_an_entry_just_when_it_has_forgotten` plays that order under both rules.
