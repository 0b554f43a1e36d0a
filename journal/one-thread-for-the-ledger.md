# One thread for the ledger's links

Tokio's threads had 8% of the samples in `peak`. In an overloaded run, a gateway off duty woke them nearly 400 times a second for eight calls to the ledger.

`strace` showed why. A packet passes through the endpoint's task, the connection's and the caller's. With four workers, each task that becomes ready wakes another worker, and the two then trade the timer.
So all tasks but the API's now run on one thread (`c7a8043d`). That [had been tried](processor-time-of-0.6.0.md#the-last-row-taken-apart), and dropped since whole runs could not show it. Counts can.

Eight old and eight new gateways ran [side by side](pages.md#how-it-was-measured) at 20% loss, on four overloaded cores. The new ones also had the smaller heap.

| Tokio's threads, for one gateway | Before | After |
| --- | --: | --: |
| Wake-ups | 15,357 | 9,002 |
| Processor ms | 1,171 | 867 |

In a later run at 5% loss the wake-ups fell from 36,419 to 26,599, and the time was level. There the old gateways were a release build and the new ones were not.

**The price** is that a task which blocks holds up all of the ledger's links, and the node's signals. Disk work and the checks of pages were on Tokio's blocking threads already.

Replicas keep four workers, since uploads and Raft need them in a surge. The wake-ups that remain are QUIC's acknowledgements and probes, and in the lab each packet's delay.
