# In a takeover on slow disks, sound gateways closed their users' streams

**Found by** the tester `core`, a model (N2.3).

**How it showed.** With syncs of 150 ms and a killed leader, 17 to 21 of 35 gateways took themselves for cut off.

**Cause.** A gateway that gives up expects a quorum's word within 125 ms. Its peers said nothing until their wishes were synced.

**Fix.** One whose wish to give up has waited 20 ms for the disk sends its old presence once, as a sign of life.

**Options that lost.** Both were argued. Adding its own sync time to the wait fails a quick gateway among slow ones. Speaking at once in any case adds a round of presences to every takeover, just ahead of the one that users wait for.

**Cost.** One more round of presences in a takeover, on slow disks only.

**Test.** `a_takeover_on_slow_disks_has_no_gateway_take_itself_for_cut_off`. It counts 21 such verdicts without the fix.
