# The whole fleet, on streams

## The question

[A third of the fleet](a-third-of-the-fleet.md) no longer collapsed, but followers below a slow host fell seconds behind. That has a fix, shown in a model of a few hundred relays.
Do 2,000 real followers keep up at the peak, get level after 600 of them return together, and recover from a surge? Do they cost users or settlement anything? In virtual time that run would take seven processor hours, and would have no real ledger, kernel or host.
