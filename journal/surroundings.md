# What can block a node from outside

A chain whose gateways were registered by name stopped seven minutes into an outage of its name servers, with every node
up and no warning. The loop that passes new epochs to the protocol looked each name up in turn, so the schedule ran out. We
then went through the other calls that wait for something outside the process. Each of these has a test that fails without
its remedy. No options were timed, since none of this is on the path of a preconfirmation.

| call | what happened | remedy |
| --- | --- | --- |
| looking up gateways and seeds | The start and the schedule waited. | A thread for each lookup, and the last address meanwhile. |
| writing a log line | With standard error full, no node became ready. | A bounded queue that drops lines, and a deadline for the exit. |
| accepting clients | With a limit of 1,024 files, idle clients took the descriptors that the journal needed. | The limits on clients follow the limit on files. |
| waiting for a replica | Keep-alives from a replica that never answers held a client for ever, and Raft's heartbeats for 30 s. | A limit on how long a replica may be busy. |
| a Raft leader's hung disk | It went on sending heartbeats, and no block was signed. | A replica that applies nothing stops its heartbeats. |
| reaching the Raft leader | The other replicas sent gateways to a leader that they could not reach. | They forward the connection. |

## Names

| option | verdict |
| --- | --- |
| Tokio's lookup with a timeout | The timeout frees the caller and not the thread. Those threads are the 32 that disk reads use. |
| an asynchronous resolver library | It speaks only DNS and the hosts file, so a name that works for other programs might not work for the node. |
| the system's resolver, on a thread for each lookup (chosen) | At most one thread for each name, and only during an outage for long. |

## A leader out of reach

Moving the leadership helps only if some replica is within reach of all gateways, and replicas would have to trust clients'
word that they are cut off. Forwarding needs no agreement and works for any cut. It costs one more hop, and a failed direct
try of 800 ms now and then. With all gateways cut from the leader, what they saved settled in the next block.

## Raft's suggested timeout

openraft asks the network to end a call after `soft_ttl`. We expected to pass that value on, but for entries and heartbeats it is
three quarters of the heartbeat interval, 75 ms. No replica on another continent, or with a slow disk, could meet it. So it has a
floor: the election timeout for heartbeats and votes, and 3 s for entries.
