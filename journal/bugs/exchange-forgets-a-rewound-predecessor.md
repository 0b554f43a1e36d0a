# The exchange's admission forgets a predecessor that a rewind takes back

**Found by** us, on rereading [the fix for repeats](exchange-counts-a-repeated-predecessor-twice.md).

**How it showed.** Between a rewind and the predecessor's new place, a successor that it funds was refused with "too little USD".

**Cause.** The copy undid the predecessor, and admission still took it for run, so neither counted it.

**Fix.** A rewind takes its ids off the list of those that have run, and those that were admitted here are rehearsed again.

**Test.** The last lines of "admission takes what a predecessor will fund", which failed before.
