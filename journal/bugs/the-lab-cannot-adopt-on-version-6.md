# The lab could not adopt new rules on a chain of version 6

**Found by** `scenarios/upgrade.toml`, at its first run since it starts on version 6. The ledger refused all 16 votes, so `scripts/test-upgrade` failed.

**Cause.** The lab sent the bare terms. From version 6 on, the ledger takes only a vote that also says which terms it changes. `tidewater rules adopt` was right.

**Fix.** The lab sends such a vote. That scenario and the audit's `liars-across-new-rules` fail without it. `simulate` cannot show it, since no higher version ever begins there.
