# A sign-off of lost disks is refused when only the ledger's clock is off

**Found by** an independent test of the last fixes, which a model ran.

**How it showed.** Six of eight gateways lost their disks, and the replicas' clocks were 2 s ahead. Every gateway refused the sign-off until those clocks were mended. 0.2.0 goes on at once.

**Cause.** [The bound on forgotten votes](e9-sign-off-and-forgotten-votes.md) rested on the gateway's clock, so the sign-off was refused on any `clock_warning`, in either direction.

**Fix.** The protocol is told the ledger's time, and the bound goes by that if it is later. No difference between the clocks bars a sign-off. It waits only until the ledger's time is known.

**Cost.** A ledger whose time is ahead raises the slot to sign off by as much, up to the schedule's end.

**Tests.** `forgotten_votes_are_bounded_by_the_ledgers_time_and_log_if_those_are_ahead`, which was seen to fail without the fix, and the API's `a_clock_that_differs_from_the_ledgers_bars_no_sign_off`. The second replaces `with_too_few_disks_left_a_sign_off_needs_a_right_clock`, which demanded the refusal.
`testing/cases/sign-offs/sign-off-refused-when-only-the-ledgers-clock-is-off` saves 1 s after the sign-off. In `testing/cases/sign-offs/empty-disks-on-slow-clocks-slashed-after-a-sign-off` nobody is slashed.
