# Reads that shut out other reads

**Found by** independent tests of the API, which models ran.

**A burst of readers.** The public rate was looked at before the queue for the reading threads, and charged after it. So 4,000 readers all passed, and whoever came after them paid
the debt: an idle gateway served no read for half a minute.

Looking at the rate while holding a reading thread would have made trusted clients wait for the public's debt. Charging a full page ahead would have overcharged the many small reads. Instead untrusted
reads pass a queue of 16 places, look at the rate there, and keep the place until they are charged. So the debt is bounded by a few dozen pages.

**Old entries while the ledger is down.** A read that asked the ledger kept its client's one turn for reads from memory, for 4 s each. Now memory, disk and ledger each have their own turns and places.

**Tests.** Two in `crates/api/src/quota/tests.rs`, and the cases `burst-of-readers-shuts-out-reads-after-it-has-gone` and `old-reads-freeze-live-reads-in-a-ledger-outage`.
