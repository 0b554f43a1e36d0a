# A node that was behind on a slow line never caught up

**Found by** an independent test, which a model ran.

## How it showed

A node had to fetch 8 MB over a line of 2 Mbit/s, which takes 32 s. Its peers' answers filled the line and brought it almost nothing (`testing/cases/network/node-behind-on-a-slow-line-never-catches-up`).
With the ledger alone and 600 kbit/s it began one page anew for ever.

## Causes and fixes

All four are limits on time or size that did not look at progress.

| Cause | Fix |
| --- | --- |
| The protocol repeats a request within a second, at another peer. A page took longer, so ever more of them shared the line. | The node holds a repeat back while an earlier answer arrives (`crates/node/src/driver/fetching.rs`). An answer has half a second, which doubles when it runs out, so a peer that trickles gains little. Requests for a handoff are never held. |
| The transport gave a block up after 3 s or 10 repairs, and a message after 5 s without a new block. | For `Bulk` these count from the last progress. A block stays for 15 s at most. |
| A window of 128 to 512 KiB left as one burst, into a queue of 40 KB. The report came too late to show that queue, so the drops passed for loss, and redundancy pushed out what was needed. | A link that loses most of a window sends one block at a time for a second, with an eighth of redundancy at most. |
| A replica gave a client 20 s for a whole response. | It gives 20 s of silence, and in all as long again as 12 KB/s needs. |

## Wrong guesses

- With the first two fixes and the last, the case passed after 113 s of its 128. A trace showed that the ledger had brought nearly all of it, and that one page from a peer arrived in 70 s. That led to the third cause.
- I first asked for a reported queue before a link counts as choked. It never was: a short queue has drained by the time of the report.

## At 1 Mbit/s

An independent test of this fix, which a model ran, found that the node still barely moved at 1 Mbit/s (`testing/cases/network/node-behind-on-a-line-of-1-mbit-does-not-catch-up`). With all four fixes it had 65 of 160 entries after 265 s.
So on a line that has proved slow, an answer that breaks off keeps the rest of its allowance, and the ledger has the line meanwhile. The case then passed once, in 205 s of its 256.
`an_answer_that_breaks_off_on_a_slow_line_leaves_that_to_the_ledger_for_a_while` was seen to fail without that.

The peers still sent 15 MB in that run, and the log grew in steps of the ledger's pages. Why their pages break off at this rate was not traced, so a node on such a line may not catch up without the ledger.

## Cost

A lying peer that is asked can hold a node's search for the end of the log for half a second, and for longer on a line that has proved slow. An outage can slow catching up on its link for a second.
A slow reader holds a replica's response for longer. The peers and the ledger still send the same stretch side by side, so catching up takes two to three times what the line needs. No format changes.

## Tests

`a_page_crosses_a_line_on_which_it_takes_many_seconds` in `crates/net` was seen to fail on the old transport, in a first form with a queue of 20 KB. Without the third fix it sends 14 times a page of 600 KB, against a ceiling of 4.
The other tests in `fetching.rs` are of new code, so there is nothing to see them fail on. The replica's limit has only the case.

The case passed in 83 s, and in 94 s with `ROLE=gateway`. With `PAGES=1`, which has no peers, it passed in 123 s for 107. The load average was over 100.
