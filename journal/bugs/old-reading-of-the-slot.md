# The TypeScript client signed by a reading of the slot that was up to 30 s old

**Found by** a second independent check of clients' records, which a model ran, as a lead. A test with a mock node confirmed it.

**How it showed.** When leaders fail, the chain skips up to 16 slots. For 30 s the client went on signing by its earlier reading, so a transaction had
as little as 4 slots left, and none after a second skip.

**Cause.** The reading was kept for 30 s, where the Rust client keeps it for 4.

**Fix.** Both keep it for 4 s.

**Cost.** A busy sender asks for a status every 4 s.

**Test.** "an expiry follows a chain that has skipped ahead", in `client.test.ts`. I saw it fail before the fix. It has no case.
