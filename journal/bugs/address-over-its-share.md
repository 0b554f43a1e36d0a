# One address had 12 MB/s saved, where its share is 3 to 5

**Found by** the independent test of the guards, which a model ran. It saw this once, on loopback.

**Cause.** The share was a window: 5.2 MB/s for a trip of at least 25 ms. A window lets more through the shorter the real trip is, and the last transaction may overhang it.

**Fix.** Each address also has a rate of 5.2 MB/s, and may be 100 ms ahead of it. What it sends beyond that waits in its own queue, as it does for the window. Lowering the API's limit on submitted bytes would have refused
bursts that the queue can take.

**Cost.** An untrusted address near its gateway gets less than before. Trusted ones are not affected.

**Test.** `protocol::an_address_gets_its_rate_however_short_the_trip_is`. I saw it fail without the rate.
