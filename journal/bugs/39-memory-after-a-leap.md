# Bug 39: a start time in the past takes memory in proportion

**Found by** three independent tests, which models ran: of the core, the operator's tools (3) and the public interface (8).

**How it showed.** With a genesis a year back, or after as long a stop, each gateway took 1.3 GB, stood still for seconds and logged two million lost turns. Under a memory limit all aborted.

**Cause.** At a handoff a gateway looked at every slot since the last one, and made an event of each turn of its own.

**Fix.** It looks at the last 64. The protocol's other loops over slots were read for the same mistake: they start at the slot that is due, or visit only armed slots and epochs' ends.

**Cost.** A gateway that is passed over in a gap of more than 64 slots counts only the last of those turns.

**Test.** `a_leap_over_weeks_reports_only_the_last_turns_as_lost`. It was seen to fail without the fix.

`testing/cases/clocks/gateways-run-out-of-memory-on-a-genesis-in-the-past` peaks at 37 MB, and `start-time-in-the-past-floods-memory-and-log` counts 7 lost turns. Their controls are right.
