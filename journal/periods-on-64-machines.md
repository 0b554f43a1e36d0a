# Witnesses as hubs, and longer periods, on 64 machines

## The question

Witnesses are now the hubs, and longer periods would save a quarter of the sends on duty. In virtual time that costs a millisecond or two. Does it pay on machines whose hosts take time away, and whose kernels cost more than the node?
And do hubs still gain anything over copies? One machine has neither slow hosts nor a limit on one machine's datagrams, so this needs a machine for each gateway.
