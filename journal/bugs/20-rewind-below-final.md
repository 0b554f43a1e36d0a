# Bug 20: one node made the TypeScript subscription rewind below `final`

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A node answered one read with the old page of a lost fragment, which began below the index asked for. The client delivered
its tail, and later rewound to its start, below what it had called final. The example exchange executed a payment twice.

**Cause.** A page that did not follow the last fragment by its hash was taken if the node also held that fragment. Nothing checked where it began.

**Fix.** Such a page must start exactly at the last fragment's end, with a higher position. So every open fragment starts at or above `final`,
and a rewind goes only to the start of one. A final page is delivered only once the final log has confirmed all before it.

The property test found the same mistake the other way round: a true final page that began inside a lost entry, and a rewind to the wrong index.

**Cost.** None that I could see. I did not measure.

**Tests.** In `subscription.test.ts`: "an old page that overlaps final entries is neither delivered nor rewound to", and the seeded "whatever mix
of true, stale and lost pages the nodes serve, a reader ends with the final log". I saw both fail before the fix. CI runs 16 seeds, and `SEEDS=40` passed.

**Case.** `testing/cases/reading/exchange-pays-twice-after-a-rewind-below-final` passes, with and without `--control`.
