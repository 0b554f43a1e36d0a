# An adopted tail fills the send window

**Seen** in `sim --mix liars`, seed 2500008912, which no longer plays it. No quorum could take the log, so nothing became final for 41 s. Four transactions that a takeover had adopted filled their gateway's window,
and its later ones expired, although slots went on saving.

**Cause.** Receipts vouch only for their own slot, so only a checkpoint answers an adopted tail. Until then the gateway took those transactions for unordered. They kept their share of the send window,
went to each new leader again, and made the gateway look starved.

**Fix.** A waiting transaction that the log has beyond its saved part leaves the window and the streams, which rely on its fragment as on a saved one. It keeps its tickets and its room. If that fragment loses, it goes back to its old place.
A wider window would not have done, since each stream has a window of its own, which the repeats filled too.

**What stays.** The adopted transactions themselves get no answer until a checkpoint, since no evidence for one exists.

`saving::an_adopted_tail_leaves_the_window_at_once_…` and `saving::an_adopted_tail_that_loses_after_all_…` fail without the fix.
