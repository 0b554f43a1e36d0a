# Where the wait goes on 64 machines

## The question

[The first run of the new path](new-path-on-64-machines.md) had a median 6 to 11 ms above the bare program's when calm, and 14 to 20 above it under loss.
One machine cannot say where that time goes, since its 75 nodes wait for each other's cores, and the simulator's costs are fitted to an older path.

1. On a leader and on a witness, how long does a message wait in the network's queues, in the socket, for its check, and for its turn?
2. Which of these gains by itself: carrying less, longer pieces, longer cuts, fewer collectors, a leader that reads once for each cut?

The smallest cluster that answers has all 64 gateways, since what reaches a leader grows with their number.
