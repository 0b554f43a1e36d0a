# Bug 53: on a slow line a subscription never advanced

**Found by** the independent test of the clients, which a model ran.

**How it showed.** At 1 Mbit/s, `log --follow` gave no entry in 45 s, and called its node silent.

**Cause.** A page is about 1 MiB on any line, and both clients allowed 5 or 6 s for all of it. Rust's `read` allowed 15 s.

**Fix.** The short limit measures silence. Alone, that would let a node hold a reader with a byte now and then. So a page also has an allowance
of 15 s, which doubles for a node each time it runs out, up to 8 minutes, and shrinks again when pages come quickly.

I weighed a least rate in place of the doubling. Any rate that suits a slow line lets a liar hold the reader for minutes at its first try.

**Cost.** A node that trickles holds a reader for 15 s in place of 5, and longer if the reader has to come back to it. Under about 20 kbit/s a full
page still never arrives.

**Tests.** `api::a_page_that_takes_longer_than_a_call_arrives`, which I saw fail before the fix. TypeScript's "a page that takes eight seconds
arrives at the first try" passed before it, since [bug 52](52-stall-in-mid-answer.md) disarmed the timeout. The doubling has no test.

**Case.** `testing/cases/reading/log-follow-never-advances-on-a-slow-line` passes, with and without `--control`.
