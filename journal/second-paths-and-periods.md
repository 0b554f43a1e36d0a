# Which messages of the saving path pay for themselves?

## The questions

Those on duty handle ten datagrams for each of the log's. Most belong to periods, to second paths and to parity, and each of those is there to shorten the tail.

1. On machines whose hosts take time away, which of them do? One machine has no slow hosts and no limit on one node's datagrams, so this needs a machine for each of the 64 gateways.
2. What holds a surge of 160,000 a second at 115,000, while the mean machine is three quarters idle? One machine cannot offer that load to 64 gateways.
