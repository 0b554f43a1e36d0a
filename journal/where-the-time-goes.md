# Where the time goes

## The question

On one machine, 64 gateways share 32 cores and a disk, so that run cannot say whether a wait comes from busy machines, from a few slow ones, or from waiting for messages. This needs a machine for each gateway and replica.
The answer decides what the new saving path must cure first.
