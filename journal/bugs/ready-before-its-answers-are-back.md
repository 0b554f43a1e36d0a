# After a power cut, a gateway denies what it has answered as saved

**Found by** the tester `t-record`, a model, from a null that had been seen once and not explained.

**How it showed.** All gateways lost power on links of 100 ms. One was ready again, and gave null for a transaction that it had answered as saved. Another refused the repeat of such a successor as `predecessor_missing`. Both settled at their places.

**Cause.** The cut took the last certificates, so the takeover adopted those fragments as an unsaved tail, which counts only from the next checkpoint. A gateway was ready as soon as it heard of the new slot, and that [ended its doubt](gateway-denies-its-answer-after-a-restart.md).
And even in doubt, only `unavailable` became `unknown`.

**Fix.** A gateway is not ready until its saved log reaches into a slot above its horizon. Until then, every refusal that its log does not decide is `unavailable`, and so `unknown` (`may_lack_own_answers`).

**Cost.** It is ready one checkpoint later after a takeover with a tail. While it sits out the slot of its restart, a client that overloads it gets `unknown`, or loses its stream.

**Tests.** `a_restarted_gateway_is_neither_ready_nor_sure_of_a_refusal_until_it_has_all_that_it_may_have_answered`, and the cases `ready-gateway-denies-its-saved-promise-after-a-power-cut` and `gateway-refuses-a-successor-that-it-answered-before-a-power-cut`.
