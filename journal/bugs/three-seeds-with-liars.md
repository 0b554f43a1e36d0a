# Three failing seeds with liars

**Found by** [the last campaign before 0.4.0](six-seeds-of-the-last-campaign.md), which a model ran. Two are errors of the checker, and one is open.

## 1100004139: the checker overlooked a payment

Four paid claims for signed promises were raised to saved ones, and the run ended before the rest was paid. The ledger then shows such a claim as unpaid, and deducts the first payment later. The checker added up only what it showed.
It now remembers what it has seen paid, without asking the ledger's own book of advances, and still demands exact sums. The test is `a_user_keeps_what_it_was_paid_while_its_raised_claim_waits`.

## 1100001953: the checker took 51 ms for a whole slot

A transaction lost its place in slot 1. The only slot to open before it expired was slot 4, whose leader equivocated 51 ms later. That liar then hid its seal. With six of 17 gateways paused, no quorum was left, so the wait was right.

`had_a_whole_slot` counted slot 4. A slot that ends by its leader's equivocation now counts only by the other rule, which asks for half a second of saving. The tests are `a_slot_that_its_leaders_lie_cuts_short_is_no_whole_slot` and
`an_equivocators_slot_is_a_chance_if_the_log_has_grown_in_it_for_long_enough`.

## 1100008229: no leader was left for 14.6 s (open)

We first took this for lying successors that each use up an attempt. The trace shows that seven of eight gateways were convicted. The eighth forked in slots 9, 17 and 25, and its next slot, 33, could start only 32 s before its time.

The promises name that wait, but also say that saving resumes within 10 s of a fault's end. To end it sooner, either a convicted gateway must lead, with no stake behind its promises, or a slot must start over 32 s early, which breaks the bound on the time in headers.
The second was tried in `96998b1d`, which did not count convicted leaders' slots toward that limit. The chain then ran up to 20 slots ahead of the clock, and two tests failed on that, so it was taken back.
No limit would do: a lone leader has a slot every 16 s, and each of its lies or restarts uses one up. The seed still fails. `saving_resumes_within_ten_seconds_when_only_one_leader_is_not_convicted` shows the wait with no draw, and is expected to fail.
