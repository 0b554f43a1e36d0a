# `gateway update` said "A block has it." too early if only the API changed

**Found by** an independent test of the fixes to the store and the operators' tools, which a model ran.

**How it showed.** The command said so at once, and `gateway show` still had the old URL. The release does not wait for the block, or say that.

**Cause.** The wait compared only the address, which the old block had too.

**Fix.** It compares the API's URL as well.

**Cost.** Such an update waits for its block, as any other does.

**Test.** `cluster::an_update_of_the_api_alone_waits_for_its_block`, which I saw fail before the fix.

**Case.** `testing/cases/operating/update-says-a-block-has-it-too-early` passes, with and without `--control`, in one run of each.
