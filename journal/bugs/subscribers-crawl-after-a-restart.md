# Each subscriber read the log from the disk for itself

**Found by** a model's stress test of 0.5.0. After a gateway's restart, 1,000 subscribers made it read 6.1 GiB for 2,000 entries, and the last had its first page after 30 s.

## Cause

The store reads past the page cache, so that old reads cannot push out what saving needs. Nothing else kept what it had read. Each subscriber's page was read, decoded and written as JSON anew, on the one reading thread of a four-core machine.

## Fix

The API keeps the last 16 MiB of pages with their JSON, and as much of the feed's settled stretches (`crates/api/src/reads/shared.rs`). Subscribers resume at different entries, so their pages would never be the same.
One that starts inside a kept page therefore gets the rest of it, and is in step with the others from then on.

A page is dropped at a rewind. One that ended the log is dropped when the log grows, or a reader that catches up would be led through every small page of those who are live.

`testing/cases/reading/subscribers-crawl-after-a-restart` has 2,000 entries of 1,000 bytes. These are single runs on a busy machine, and the second is limited by the Python readers.

| | Read from the disk | All had everything after | The last first page came after |
| --- | --: | --: | --: |
| 0.5.0 | 5,452 MiB | 19.9 s | 5.6 s |
| `7032ffb0` | 11 MiB | 9.6 s | 4.5 s |

## A wrong guess

Some subscribers had waited while others were current, so the turns looked unfair: one that finds no room for its page sleeps for 250 ms, while those that are served go on. `7032ffb0` queued a client's subscriptions behind the one that waits.
But no run showed it helping. On 0.5.0 the last subscriber had its first page after a fifth of all five pages, which is a fair turn. With 4 MiB of room for 32 subscribers, turns were fair without the queue too.
The long waits fit a fair queue of costly reads, beside live readers whom memory serves. The queue was removed.

The case's first form then failed on a busier machine, with the last first page after 99% of all. Putting the queue back left 92%. The fault was the case's: it sent its requests from one Python thread while a thousand others read.
It now sends all of them first, and reads the sockets in turn. That gave 24% without the queue and 22% with it. The table above is from the first form.

## Tests

`readers_that_resume_at_different_places_after_a_restart_need_no_disk_for_what_another_has_read` failed with the kept pages turned off. `subscriptions_that_catch_up_take_turns` passes either way. No test covers the feed's stretches being shared.
