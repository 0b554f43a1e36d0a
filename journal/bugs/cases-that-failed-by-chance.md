# Cases that failed, or could not set up, by chance

**Found by** a run of 285 cases on 0.4.0, six at a time, which a model made. Where we found a cause, it was in the case.

| Case | Cause | Now |
| --- | --- | --- |
| `exchange-pays-twice-after-a-rewind-below-final` | The tester `apps`, a model, traced it. The exchange prints its state as a slot ends. With 8 of 20 gateways gone, a slot can outlast the case's 20 s. | Those 20 s count from the slot's end. It was right in five runs, too few to prove much of one failure in 15. A sixth, on overloaded cores, did not set up, since its chosen slot did not run. |
| `old-entries-are-fetched-from-the-ledger-three-times` | On starved cores, gateways saved only 912 of its 2,000 entries. We took that for all of it, but the next run did not set up either. A node skips to a block's end 34 slots before the *settled* log's end, and 95 s leave too little room for that at some phases of the blocks. | It tops the entries up, and lets the log settle before the follower starts. It was right in three runs of three. |
| `syncs-of-800-ms-leave-no-gateway-ready` | It called the system right if over 80% of its looks found a gateway ready. Three runs gave 77, 83 and 92%. We first suspected that its shim missed synced writes, but the store makes none. | No look may find a disk called stuck, either. Demanding that all be ready failed the control on overloaded cores. |
| `sign-off-after-disks-lost-before-the-start-time-stops-saving` | **Not found.** It set up in all eight runs. In six, saving resumed after 7 to 9 s. On overloaded cores it took 22 and 39 s, where the case allows 15. | Unchanged |
