# Urgent transactions

A cancel waited about a second behind its own address's orders, since a gateway keeps one queue for each address. Only the chain's application can tell a cancel from an order, so its admission verdict says so.

An urgent transaction is never held. It goes straight to the end of the gateway's stream if its connection has nothing held, and a token bucket of 128 KiB a second has room. Otherwise it is treated as any other.
So there is no second queue whose order would have to be squared with the first, and a later transaction of its connection cannot overtake it.

Two stages come before the verdict, and had to let it through:

- The queue for the admission service was by address too. A connection with nothing waiting now goes first in its address's turn. A successor does not, or it could pass its predecessor.
- An overloaded gateway refuses before it checks signatures. With a service, an arrival of up to 2 KiB skips that.

In `cancel-waits-behind-its-own-addresses-orders`, on loopback and four cores, 189 cancels of two runs took 47 ms at most, and 13 ms as a rule. With a service that marks none, the first two took 796 and 1,076 ms, and the next ones were refused.

| Option | Verdict |
| --- | --- |
| A pseudo-client with a queue of its own | An appeal shows one transaction of each client, so it would show two of one connection, and a liar could swap them. |
| A flag in the transaction | Everybody would set it. |
| A second stream to the leader | It would also pass what the gateway has forwarded already, which is up to 250 ms when trusted senders fill the whole send window. But it doubles the leader's streams, and the issue keeps its order by arrival. |
