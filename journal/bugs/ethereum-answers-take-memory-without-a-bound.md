# The Ethereum adapter's answers and notices take memory without a bound

**Found by** the testers "wallets" and "public", models, in four ways.

**How it showed.** Batches of 6 and 25 KB took 1.7 and 1.8 GB. One listener for heads made a block of 400,000 logs take 1 GB in each program, and 300 slow subscribers took 2.4 GB for 12,000.

**Cause.** Only requests were counted. The adapter fetched all logs whatever its subscribers wanted, and each socket made its own text of a whole notice.

**Fix.** An answer counts until it is written. No read begins while its request or socket has 25 MB of those. Refusing an answer afterwards would have lost a filter's logs.
Heads are followed without their logs. A log's text is made once, and a socket makes each message only when it has room. One that is 10 s behind is closed.

**The first fix let one caller shut out all**, as the tester "b2", a model, found. It refused everybody's reads once all callers had 256 MiB, and 16 slow downloads kept that for minutes. Now nobody is refused for another's answers. Over that bound, the caller with the most bytes times age is cut off, and its answers are freed. For that, an HTTP answer goes to the server in pieces of 16 KiB.
A deadline for writing lost, since a caller can ask again as each one ends, and slow lines would fail on an idle adapter. Each stalled connection still keeps a few hundred KiB of pieces that are not counted.

**Cost.** A block with over 100,000 logs, or 32 MiB of them, closes the sockets that follow logs, even those that want none of them. Asking the engine for the union of all criteria would spare those, but that union changes within a block.
One answer is still as large as one block's logs.

**Tests.** The third, the fourth and the last in `evm/test/limits.test.ts`, `unwritten_answers_stop_only_their_callers_reads` and `full_memory_drops_whoever_has_held_the_most_for_the_longest`.
