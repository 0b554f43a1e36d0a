# The loop, the links and one sync on 64 machines

## The question

On one 32-core machine, `peak` with the new path has a median of 32 ms and a p99 of 60, with 75 nodes sharing the cores and one disk.
Threads there wait for a core as long as they run. So that machine cannot say:

1. What is the p99 when each gateway has a machine, calm and at 20% loss, beside the bare program?
2. Is the rest of the miss processor time, or stalls of single machines? The first calls for a cheaper loop, and the second for more second paths.

The smallest cluster that answers has all 64 gateways, since what reaches a leader grows with their number.
The aim of 300 processor seconds for a million was meant to be met before this run, and is not: `peak` takes over 400.
