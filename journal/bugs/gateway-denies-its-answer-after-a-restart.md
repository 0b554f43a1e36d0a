# A restarted gateway denies its own saved answer

**Found by** the tester `record`, a model, on 0.4.0.

**How it shows.** After a kill, `tw_lookup` is null for promises that the gateway has just given, until it has caught up. After a power cut their repeats are refused.

**Cause,** by reading. The API looks in its memory and the log. The stored promises go only to the protocol.

**Open.** [A patch](../where-successors-wait.patch) against `6040f9e7` has an attempt, with a journal entry of its own. A gateway there says `unknown` until it has been ready once. Its test was not seen to fail, and the case was not run on it.

**Test.** The case `restarted-gateway-denies-its-own-saved-answer`.
