# A timer drops entries that the ledger knows of

**Found by** the project's own cases, which models wrote, and listed as two known issues.

**How it showed.** A follower on a line of 32 kbit/s lost its final entries in about one sign-off of twenty. And a node that only pretended to upload could hold a sign-off up for 23 minutes.

**Cause.** The ledger told a slow holder from a false one by time alone.

**Fix.** [Version 6 waits for all that it has evidence of](../sign-off-evidence-first.md), until a quorum of operators gives it up. Older rules cannot record such an order, so they gain only from the earlier notices.

**Tests.** `a_sign_off_waits_without_limit_for_what_any_kind_of_evidence_shows`, `only_a_quorum_that_names_all_that_is_missing_gives_it_up`, `a_sign_off_waits_for_a_holder_that_it_has_heard_of`,
and on real processes `a_sign_off_waits_for_a_final_entry_until_operators_give_it_up`.
