# A quarter of an hour

## Bounded memory

The lab signed everything first and checked everything last. For 36 million transactions, that would take about 20 GB. Writing the record to
disk would have kept the measured time free of the lab's work, but the disk is what the nodes wait for. So a long run goes in
stretches, and pays with 0.5 to 1 core of low priority during measured time. The checker needs only 33 slots of ids, since an older entry
cannot be valid again.

## The run

`scenarios/soak.toml` at `f88b058` with the changes of `7eb8725` and `496271f`: 8 gateways, a follower and one ledger replica, at 40,000 tx/s.
It was pinned to 12 threads of a machine that **builds and other clusters shared**, at a load average of up to 120. So its waits show whether
they drift, and not how short they can be.

All 35,999,877 transactions were saved and settled, with no violation and one takeover. 33,581 were refused at first. The waits had
a p50 of 13 ms, a p99 of 136 and a maximum of 5.2 s, and settlement a p99 of 12.3 s.

| Median in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| p50, ms | 11 | 13 | 9 | 16 | 14 | 16 | 15 | 12 | 13 | 15 |
| p99, ms | 43 | 54 | 30 | 69 | 58 | 76 | 66 | 61 | 56 | 61 |
| settled p99, s | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 |
| largest gateway, MB | 238 | 259 | 262 | 273 | 272 | 278 | 275 | 277 | 275 | 276 |
| follower, MB | 87 | 93 | 98 | 105 | 104 | 103 | 105 | 105 | 105 | 105 |
| ledger, MB | 88 | 114 | 113 | 151 | 148 | 149 | 142 | 155 | 159 | 157 |
| a gateway's disk, MB | 418 | 668 | 668 | 669 | 668 | 668 | 668 | 669 | 669 | 668 |
| the lab, MB | 1,619 | 1,753 | 1,801 | 1,848 | 1,869 | 1,878 | 1,888 | 1,914 | 1,897 | 1,920 |

![Each second of the run](soak-trends.svg)

Pruning began in the second minute, and everything is flat from the fifth. The ledger's memory rose in steps and ended 6 MB above its level
of the fifth minute; a run of this length cannot tell that from a slow leak. Its disk grew to 7 GB, since it keeps the whole log.

## Again, on an idle machine

The code of `9abc976`, seed 31, on all 32 threads. All 36,001,896 transactions were saved and settled, with no violation. The waits had a p50 of 4.2 ms and a p99 of 10.6,
and settlement a p99 of 12.6 s.

| Median in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| p99, ms | 8.3 | 8.7 | 9.8 | 10.2 | 9.5 | 9.3 | 9.2 | 9.2 | 9.2 | 8.4 |
| settled p99, s | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 | 8.0 |
| largest gateway, MB | 204 | 242 | 246 | 251 | 252 | 252 | 252 | 252 | 251 | 252 |
| follower, MB | 92 | 103 | 104 | 102 | 103 | 105 | 104 | 106 | 105 | 106 |
| ledger, MB | 101 | 121 | 153 | 160 | 158 | 171 | 172 | 163 | 168 | 171 |
| a gateway's disk, MB | 441 | 742 | 777 | 781 | 789 | 823 | 805 | 804 | 809 | 823 |

The ledger's memory again rose in steps, the last of them in the sixth tenth.
