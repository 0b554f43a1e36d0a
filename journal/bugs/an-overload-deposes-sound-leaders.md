# An overload deposes sound leaders

**Found by** a model's review of 0.6.0, and by the runs of `failover` on one machine. On 64 machines, a surge had 52 gateways give up on a working leader within 40 ms, all because its time was over.

**Causes.**

- The detector went by the clock. A turn that another thread takes reads no socket, and a sign of life can wait in the lane of votes. So a gateway could call a leader silent whose word it already had.
- A turn sent nothing until it had handled all its input. Simulated turns took up to 160 ms in an overload, and 70 ms of silence is death.
- A handoff had 725 ms, whatever the load. But the closing, the tail and the opening each wait in the queues that users wait in, for up to 800 ms. The takeover that followed met the same queues, and a backlog too.
- Only a full line earned a leader more time, a fixed 100 ms. Busy processors earned none.

**Fix.** The driver tells the protocol the age of its oldest unread message, and no timer counts that time against a peer. A turn sends what is due every 10 ms. The 100 ms are replaced by a share of what users wait beyond their distance, which also lengthens a handoff's time.
[Each allowance has a limit](../../docs/internals/handoffs.md#detecting-failure). While users wait 200 ms too long, a dead leader is replaced 100 ms later.

Our first version had gateways without users give up first, hear no quorum and call themselves cut off. `a_takeover_on_slow_disks_has_no_gateway_take_itself_for_cut_off` caught that. A patient gateway now speaks when it would otherwise have given up.

**Tests.** `unread_input_puts_off_the_verdict_on_a_silent_leader_but_a_flood_does_not_shield_it` and `long_waits_give_a_leader_more_time_to_be_heard_and_to_hand_over_up_to_a_limit`. No test covers the long turn.
