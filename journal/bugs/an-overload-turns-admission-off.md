# An overload turned admission off

**Found by** the testers of stress and of limits, and the review of 0.6.0's design. All are models.

**How it showed.** During a surge, users waited up to 10 s before they were refused. Gateways also checked the signatures of repeats that they held already.

**Cause.** After 80 ms without a saved fragment, a gateway took everything, and the age of its queues began again. That was meant for takeovers, and an overload makes such gaps all the time.
What was held became overdue only in a turn in which the log grew.

**Fix.** [One deadline](../one-deadline.md) of 2 s, stall or not, and refusal on arrival by the pace at which the client's queue drains. While it refuses, a gateway skips the check of a transaction that it holds or finds in its log, since the id covers the signature.

**Cost.** A stall of over a second now refuses what the send window does not cover. Floods that need holds of 2 to 4 s are refused more. An untrusted address can have 3.25 MB held, where it could have 5.2 until its first refusal.

**Tests.** `an_overload_with_gaps_is_refused_at_once_…`, `a_long_stall_holds_nothing_past_the_deadline_…` and `the_screen_spares_only_known_transactions_their_check` in `crates/saving`.
`a_takeover_of_a_second_refuses_nothing` guards the other side.
