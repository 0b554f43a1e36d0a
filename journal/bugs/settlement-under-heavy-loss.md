# Settlement fell behind under 20% loss

**Found by** the runs that checked [bug 3's fix](03-backlog-never-settles.md), which a model made.

**How it showed.** With 20% loss on all of the ledger's links, about 400 small transactions a second settled, and the backlog grew without end.

**Cause.** Settling a piece takes some ten short exchanges in a row. Nothing follows a lost packet to show its loss, so each loss costs TCP's timeout: at least 200 ms, and twice that for the next. A poster's turn of 2 s was often over before its piece was through.

**Fix.** Each link asks the kernel for a least timeout of 20 ms, for timeouts that do not double at first, and for BBR (`crates/ledger-client/src/loss.rs`). The settings were first tried for a whole network namespace, on unchanged programs, for 90 s each at a load of about 85 on 32 cores:

| Setting | Settled, of about 730 a second |
| --- | --: |
| none | 307 |
| timeouts that do not double | 435 |
| those, and 20 ms | 631 |

BBR was that machine's default, so its share is unknown. It is asked for so that other machines run what was tested.

**Cost.** A late acknowledgement is more often taken for a loss, and a packet sent twice.

**What stays.** The least timeout needs Linux 6.15, and older kernels get only the middle row. The links had no delay. The highest rate that now settles was not looked for, and nothing shows that it is near the peak of 40,000.

**Test.** `a_link_repairs_a_loss_soon_and_without_backing_off` reads the options back from a link, and was seen to fail without the fix. The effect is shown only by the case.

**Case.** In `settlement-falls-behind-under-heavy-loss`, 923 of 951 a second had settled at the end. In an earlier run, at a load of 400, the users could send only 414, and 410 settled. `backlog-never-settles-on-slow-lines` and `settlement-never-resumes-after-a-ledger-outage` are still right.

`settlement-falls-behind-on-an-old-kernel` is expected to fail. A preloaded library refuses the least timeout, as such a kernel does, and 401 of 849 a second settled. Without the library 826 of 845 did. No older kernel was run.

## Long links with some loss (open)

A model's earlier run had suggested it, and `settlement-falls-behind-on-long-lossy-links`, which is expected to fail, confirms it: with round trips of 150 ms and 5% loss, 151 of 474 KB a second settled.
By the code, each poster begins on a cold connection, waits for each piece's answer, and shrinks a piece that takes over 0.75 s. On such a line that is five round trips, so pieces stay small.

**Attempt.** A piece was allowed 4 or 10 round trips more. Then 225 and 325 KB a second settled, in one run each at a load of about 200, at which the users sent only 321 and 346. It was not kept.
Such pieces outlast the 1.5 s for which the next poster waits, and a thin line with a full queue looks as long, so it risks [bug 3](03-backlog-never-settles.md) again. A cure needs several pieces on their way at once, across turns.
