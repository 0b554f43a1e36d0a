# An absent gateway rejoins while its disk takes nothing

**Found by** a model that read the code, as a lead. It was shown in a test, and not on a running chain.

**How it showed.** A gateway with a full or hung disk follows the log in memory, and gives no vote. Dropped as absent, it asked to be scheduled again, and so raised the quorum without adding to it.

**Cause.** It asked whenever it heard its peers.

**Fix.** It does not ask while its store is stalled. **Cost.** None.

**Test.** The settler's `an_absent_gateway_does_not_rejoin_while_its_disk_takes_nothing` was seen to fail without it.
