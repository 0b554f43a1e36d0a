# E15: a gateway did not claim for promises that it gave out just before it died

**Found by** the project's own work on compensation, by a model, which wrote it down as a limit.

## How it showed

A gateway wrote its records up to 20 ms after the answer, and synced them only once they were in doubt, 4 to 5 s later. Beyond 256 MiB it dropped the oldest. Its user then had to claim.
`testing/cases/saving/promise-forgotten-by-a-gateway-killed-right-after-it` shows the first on real processes. It passes with the fix, with and without `--control`. The power cut and the overflow are shown in tests.

## Cause

The answer did not wait for the record. That had been chosen for speed.

## Fix

Saved promises [no longer wait for the sync](../answer-before-the-sync.md).

- **A promise leaves only once its record is synced.** The protocol queues record and answer together. One thread appends and syncs whatever has come, and then gives those answers out. Refusals do not wait.
  A gateway that hands over stops only when the queue is empty.
- **What overflows the book is set aside** in files of its own, and comes back when there is room, saved promises first.

The first form of this fix made a gateway with a hung disk claim for nothing, which was found by an independent test of these fixes, which a model ran. Only the thread that hung could move records into the book.
The thread that gives out overdue answers does that too, and the files are written when the disk returns. See `testing/cases/slashing/gateway-with-a-hung-disk-never-claims`.

## Ideas that lost

| Idea | Why not |
| --- | --- |
| Sync the transaction while it is on its way, so that the answer need not wait | A claim needs the fragment's header and receipts, which come last. |
| Refuse new transactions while the book is full | A leader can sign promises that never get saved, and that nobody pays for. They are kept for a day, so it could close every gateway. |
| Withhold answers while the disk fails | The transaction is ordered all the same, and its sender gets the promise from any read. So that protects nobody. The answer leaves after an error, or after 2 s. |
| Every witness claims for all of a lost fragment | The witnesses of a fragment that a sign-off loses are the ones that are gone. |

## No fix for a lost disk

This section and the next proved too much: [holders now claim](../holders-claim.md).

Take a sign-off that loses a fragment, because its leader and its holders are gone, and let the gateway that answered lose its disk. Take a second run in which that fragment was never signed.
Every node that is left has the same disk and hears the same messages in both. In the second no claim is valid, so in the first no node can make one. Only the holder has the evidence, and it has a day to claim.
A disk that takes no write before the gateway stops is the same case. A second model checked the argument. It needs no sign-off: a promise that is only signed may be known to the liar and that gateway alone.

`a_gateway_that_loses_its_disk_still_has_its_users_paid` in the simulator is expected to fail. Nobody claims for nine lost promises there, and with a power cut in place of the lost disk all are claimed for.

## What is left

Signed promises beyond 2 GiB in doubt are dropped, or a leader could fill the disk. Those that are set aside wait while 128 MiB of others do, and are not resent after a restart.

## Cost

Each answer waits for one more sync, and for a second at the start of a slot. With 8 gateways on one otherwise idle 32-core machine and 10,000 transactions a second, in three runs of 6 s each of the `dev` profile:

| Time to saved, ms | p50 | p99 | p99.9 |
| --- | --: | --: | --: |
| Before | 4.2 to 5.2 | 7.1 to 9.3 | 9.7 to 11 |
| After | 6.5 to 7.5 | 11 to 14 | 28 to 63 |

A gateway with a slow disk is slow for its own users too, which was [a bug of its own](slow-disk-delays-a-ready-gateway.md). The simulators do not model this wait.

## Tests

In `crates/node`: `a_promise_outlives_a_power_cut_at_the_moment_at_which_it_leaves`, `answers_wait_only_so_long_for_a_disk_that_hangs_and_not_at_all_for_a_full_one` and
`records_that_overflow_the_book_outlive_a_power_cut_and_come_back_when_it_has_room`. I saw the first two fail with answers given out at once, and the third with evicted records dropped.
