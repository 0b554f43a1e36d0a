# Many addresses can fill the ledger's disks

**Found by** the design of [the clients' limits](../client-limits.md#choices), which a model did. [Fees](../fees.md) have since cut such a flood to the gateways' allowances, and the case passes. What follows is from before.

Transactions are free, and the replicas keep every settled byte. A sender with many addresses sends just what as many users would, so no rule of a gateway or of the ledger can refuse the one and serve the others.

| Way out, on paper | Fails because |
| --- | --- |
| a cap on the log's rate | It only sets the day on which the disks are full, and the sender takes the users' share until then. |
| dropping old pieces | The settled log must stay readable from its start. |
| a fee | It is the cure, but the sequencer does not execute payloads, and its users have no balances on the ledger. That is another product. |

A replica whose disk is full stops voting and serves what it has, so the harm is a stop until space is added.

A trusted proxy that sets no `X-Forwarded-For` looks to the node like one trusted client. Its users cannot be told apart, and only the totals bind them.

**Case.** `testing/cases/ledger/free-transactions-fill-the-ledgers-disks` is expected to fail. It gives each replica 48 MB, so one address stands for the many. Of 641 saved entries 488 settled, and a later small one did not within a minute.

A second model checked the argument, and found no hole.

## A trial: refusing as the disks fill

In cb8c8e4b, each gateway asks the ledger's leader for its free space at every block, and subtracts its own backlog. Under 16 MiB it refuses transactions of over 1 KiB, and under 4 MiB all. One run of each:

| Load | Result |
| --- | --- |
| The case | It passes. All 337 saved entries settle, and 15 MiB stay free. |
| The case, and then 30,000 transactions of 800 bytes | All 13,532 saved entries settle. The later user is refused with `backlog_full`. |

So it turns promises that wait for space into refusals, but strangers still stop the chain until space is added: they only have to send small transactions. It would have made the case pass and left the bug, so we took it out.
It also ends saving at once on a full ledger, where gateways now save on until their backlog is full. A version for use would have to go by a majority's disks, and bear older replicas.
