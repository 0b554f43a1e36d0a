# Faults that one run in a few thousand finds

Campaigns of fresh seeds found the first three, in the mix `crashes`. A seed replays only at its commit, since any change of timing gives another run.

**A backlog expired in a slot that could have ordered it** (913000049 at `5b541fd1`). After a wait of 70 s, slot 10 opened when slot 43 was due, and closed 320 ms later. A gateway's stream starts with a window of 2 KiB after
such a wait, and its second piece left 5 ms before the closing. It held a transaction whose promise had lost. The checker could have excused so short a slot. Instead a slot that opens that late now runs for half a second
before anyone wishes for the next (`a85eb2d9`). New transactions that are signed by the clock wait that much longer.

**A transaction was refused as expired, and ordered** (913000338 at `5b541fd1`). It was in an adopted tail, and waited at its gateway for a predecessor in the same tail. The checkpoint that saved both came after its expiry, and
so dropped its id in the same step. Waiting successors are now answered as their fragment is saved (`703f5d76`). That fix was landed on its unit test and one seed, and left a repeat unanswered in one run of 80, until `87c7fd76`.

**A bare quorum waited for 64 s** (1010000186, on the way to `04bc77a5`). Three gateways had written wishes for slots 5 and 6, and taken them back before the sync ended. An emptied gateway took its horizon from those, and so had no
word on slot 5, which no quorum had wished for. Peers now answer with the highest wish that they have announced (`96a47851`).

**A sign-off took a minute** (`losses`, 734000015 at `8d070905`). One fragment was on no disk, and honest nodes gave notice of the seven above it. The ledger waited for the gap. A node now gives notice only of what it holds whole.

**The checker demanded progress of four records in eight** (1013000645 at `e59664cd`). Two gateways are cut off and the rest restart, two of them on old disks. Four answers give nobody a horizon, so the chain rightly waits.
The checker took an old disk for a record until its gateway had rejoined. It now stops once that gateway says that it has none, if the plan did roll its disk back (`bc6012a6`). The seed then passed.

**A header was 1.1 s ahead of every clock** (`liars`, 1013000742 at `e59664cd`). A gateway that wakes from a pause guesses how long each presence has waited from its chain time, and added that to the peer's wall clock too.
Where chain times lag, each round raised its own time: by 782 ms, and then 1,173. The guess now lifts no reading above its own time (`32e58b6a`). The seed no longer failed by then, so
`a_gateway_that_wakes_among_lagging_peers_…` pins it.

## The simulator's speed

A run takes 0.4 to 0.9 s of a core. Its profile is flat: copying has 7%, SHA-256 6%, and nothing else 3%. No cheap change would make it much faster, and none was made.
