# A third of the fleet, on streams

## The question

In virtual time, [streams](followers-streams.md) let followers catch up when all are behind. Do they on real machines, with several levels of trees, real disks and the real ledger? One machine cannot run hundreds of followers at the peak.
A third of the fleet is the smallest run with trees as deep as the whole one's, but for one level.
