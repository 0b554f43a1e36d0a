# One of five could not restart beside a dead replica and a full disk

**Found by** the tester "ledger", a model (N1.10).

**How it showed.** Of five replicas one was dead and one had a full disk. A third crashed and started again, and nothing settled until a person acted.

**Cause.** The replica with the full disk answered pings, so four counted as heard and nobody was voted out. It took no entry, so the other two could not commit one for the starter.

**Fix.** Once any replica is silent, one that has taken no part for 30 s is not counted either. The working majority then votes both out, and vouches for its own restarts.
Never counting such a replica lost: while all answer a start needs no entry, and a vote-out would only keep it from standing in later.

**What is left.** A crash within those 30 s still waits for the dead one, as beside a second silent replica.

**Tests.** `rejoining::one_of_five_restarts_beside_a_dead_one_and_a_full_disk`, and the case `settlement-stops-when-one-of-five-restarts-beside-a-dead-one-and-a-full-disk`.
