# Bug 19: the Rust subscription kept lost entries after a reconnect

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A reader got three entries inside a partition, and reconnected to its honest node. After a sign-off it took back only the
last, and never showed the two that settled in the others' places.

**Cause.** A node never announces a rewind below the index of the subscription. The client took that clamped index for the fork. The recipe
in `docs/reference/api.md` had the same hole.

**Fix.** Only the final log says where a rewind goes: see [bug 18](18-two-histories-joined.md). The recipe is rewritten to match.

Both clients had a second hole, which I found by reading. If nothing takes the lost entries' places,
there is no final promise to compare. Both clients then ask for the node's checkpoint, which proves the loss by its position and length.

**Cost.** One `tw_outcome` in each audit of a node whose log is shorter than the reader's.

**Tests.** `api::a_rewind_that_comes_after_a_reconnect_takes_back_every_lost_entry`, and TypeScript's "entries that lost are taken back though
nothing takes their place". I saw both fail before the fix.

**Case.** `testing/cases/reading/log-follow-keeps-lost-entries-after-a-reconnect` passes, with and without `--control`.
