# A restarted gateway denies its own saved answer

**Found by** the tester `record`, a model, on 0.4.0.

**How it showed.** After a kill, `tw_lookup` was null for promises that the gateway had just given, until it had caught up. After a power cut their repeats were refused as `unavailable`.

**Cause.** The API looks in its memory and the log. The stored promises go only to the protocol, and a power cut can take the newest of them.

**Fix.** Until it has been ready once, a gateway says `unknown` in place of null or a refusal. One with no duties is never ready, so that also ends once it has [followed the log for 32 slots](slow-clock-ends-a-gateways-doubt.md).

A first attempt said `unknown` on the binary stream too. Both clients of 0.4.0 read that as "expired": they would have stopped sending and searched the log, at every restart of a gateway. So the gateway closes the stream instead.

**Cost.** A program that sends to a starting gateway has to connect again.

**Tests.** `api::a_restarted_gateway_denies_and_refuses_nothing_until_it_has_caught_up`, and the case `restarted-gateway-denies-its-own-saved-answer`.
