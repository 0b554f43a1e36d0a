# The exchange's admission counts a repeated predecessor twice

**Found by** the tester `order`, a model, in our fix `bb9cb7c9`, with the case of this name.

**How it showed.** After a transaction that had run was sent again, its successor was refused though it was funded, or admitted though it was not.

**Cause.** The repeat was noted as admitted and yet to run, so it was rehearsed on a state that already had it.

**Fix.** Admission remembers the last 250,000 to 500,000 ids that have run since its start, and notes no repeat of those.

**Test.** The last lines of "admission takes what a predecessor will fund".

**A restart forgot those ids,** as the tester `t-clients`, a model, showed with `restarted-exchange-counts-a-repeated-predecessor-twice`. With `--admit`, the state now has the last 96 bits of each, which adds up to 14 MB.

Writing them in one step held admission up for over 250 ms (`exchange-misses-admissions-while-it-saves-its-ids`, by the tester `b-edge`, a model). They are now written in pieces. Only the case shows this.
