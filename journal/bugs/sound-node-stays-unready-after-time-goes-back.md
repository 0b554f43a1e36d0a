# A sound node stayed unready after the chain's time went back

**Found by** the tester `queues`, a model, in [the fix for late logs](follower-is-ready-while-far-behind.md).

**How it showed.** Seven of eight gateways restarted with clocks 8 s slow. The eighth and a follower kept up, and still said "catching up" 80 s later. By the code that lasted seven hours.

**Cause.** `Recency` allowed for time that goes back only if it watched that without a break. After a stall, headers that are 8 s old by a slow clock look just like headers that have queued for 8 s.
For the same reason it missed a delay that was there from the node's start, or that grew within one slot in overtime, whose headers all have one time.

**Fix.** Only a round trip tells a clock from a queue. While its log looks over 1.5 s old, a node asks a gateway twice a second where the log ends (`WantEnd`), and times how long it takes to have that end.
The answer says how old the gateway's own log may be, so that two nodes behind one queue cannot keep each other ready. A prompt answer also starts the count by headers anew, which bridges lost answers.

We did not take the gateways' clocks from the ledger, which knows them: that fails while the ledger is down, and says nothing within a slot in overtime.

**Cost.** Two new messages, which 0.4.0 ignores. None is sent while the clocks agree and slots end on time. Among gateways of 0.4.0 alone, the old judgement stands,
and a node whose log has looked old from its start is unready for 20 s first. A lying gateway can vouch for a late log.

**Tests.** `sound_nodes_are_ready_again_after_most_gateways_restart_on_slow_clocks` in `testing/sim/src/health.rs`, `answers_show_a_delay_…` in `crates/protocol/src/recency.rs`,
and the case `follower-stays-unready-for-hours-after-gateways-restart-on-slow-clocks`.
