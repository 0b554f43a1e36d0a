# The figures of 0.4.0

[The manual](../docs/performance.md) has the method. Times are ms.

## 64 machines

Each build had a fresh set of machines, and neither set had IFMA.

| Build | Run | Seed | p50 | p99 | Longest gap | Followers' lag p99 |
| --- | --- | --: | --: | --: | --: | --: |
| `df3b250f` | Calm | 11301 | 36.7 | 62 | 2 | 166 |
| `df3b250f` | Calm | 11302 | 38.4 | 74 | 5 | 138 |
| `4dcba72` | Calm, 0.3.0 | 11301 | 61.6 | 145 | 16 | 148 |
| `df3b250f` | 20% loss | 11303 | 43.8 | 80 | 3 | 274 |
| `df3b250f` | 20% loss | 11304 | 42.0 | 69 | 1 | 294 |
| `df3b250f` | Bursts | 11305 | 70.7 | 2,580 | 69 | 9,011 |
| `df3b250f` | `fifth-gone` | 11306 | 39.7 | 75 | 30 | 235 |
| `df3b250f` | 120,000 a second | 11307 | 98.8 | 302 | 91 | 221 |
| `8cab1771` | Calm | 11401 | 38.1 | 76 | 14 | 85 |
| `8cab1771` | Calm | 11402 | 36.5 | 66 | 2 | 711 |
| `4dcba72` | Calm, 0.3.0 | 11401 | 68.4 | 201 | 46 | 193 |
| `8cab1771` | 20% loss | 11403 | 44.7 | 84 | 3 | 271 |
| `8cab1771` | 20% loss | 11404 | 44.4 | 77 | 5 | 254 |
| `8cab1771` | Bursts | 11405 | 61.7 | 164 | 23 | 2,703 |
| `8cab1771` | `fifth-gone` | 11406 | 40.6 | 80 | 58 | 1,135 |
| `8cab1771` | 120,000 a second | 11407 | 106.2 | 328 | 68 | 481 |

Seed 11305 refused two transactions for good. Seed 11405 lacks one machine's results, which the lab counts as a violation. No other run had one.

## One machine of 32 threads, without IFMA

Seeds 11501 to 11503 ran for 10 s each.

| Build | `lan`, p99 | `peak`, p99 |
| --- | --- | --- |
| 0.3.0 | 27, 23, 21 | 14, 9 and 5% unsaved |
| `8dc7ebaf`, in turn with it | 18, 20, 26 | 221, 217, 202; at 20% loss 2,900, 410, 490 |
| The baseline, `06853d5` | 1,057, 881, 489 | over 90% unsaved |
| `8dc7ebaf`, in turn with it | 22, 27, 28 | 1,229, 1,106, 365 |

The last two rows ran on another such machine. We do not know why `peak` was worse there; its long gaps were all in the last second.
With IFMA, one whole run of `lan` had a p50 of 3.6 and a p99 of 8.5, and settled in 12.6 s (seed 11801).
