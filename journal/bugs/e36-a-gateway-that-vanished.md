# E36: a gateway's process vanished after a pause

**Found by** the audit's `lying-handoffs`, seed 8, once. [Three silent ways to end](../handoff-faults.md#the-gateway-that-vanished) were closed then, and the cause was never found.

**Run again** once, with that seed on a busy machine: 112,117 transactions, 13 faults, and no violation. A process that ends unasked is one. No code changed, and one run does not rule it out.
