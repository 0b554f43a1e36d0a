# A dropped burst stalled a follower's stream

**Found by** the counters of 616 followers on rented machines. [The entry](../a-shared-tunnel.md) has the figures.

| How it showed | Cause | The test that failed without the fix |
| --- | --- | --- |
| A median lag of 176 ms, with room to spare | The report on a block that fell short came before the block was overdue, and the next 120 ms later. | `a_chunk_that_falls_short_is_repaired_in_one_round_trip_however_that_varies` |
| Full machines carried 3.5 MB/s of 8.8 | One dropped chunk passed for a thin line, | `a_stream_goes_on_at_once_after_a_burst_of_it_was_dropped` |
| Sends of one datagram | or for a driver that cuts sends, | `a_dropped_burst_is_not_taken_for_a_driver_that_cuts_sends` |
| Nearly twice the parity | or for loss. | `a_dropped_chunk_costs_its_repair_and_brings_the_others_no_parity` |
| Gateways read 6 MB/s from their disks | Followers that were behind complained of each pause, and got the spare places. | `a_silence_after_old_chunks_moves_nobody` |

The transport's rules were made for pages and votes, and tested with chunks a quarter of the real size.
