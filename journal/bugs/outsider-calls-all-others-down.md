# A gateway outside the set called all others down

**Found by** the tester `operators`, a model (N4.5).

**How it showed.** A node that waited for its owner's `replace-key` logged that every gateway was down, and its metrics fired `TidewaterPeerDown` for all nine.

**Cause.** The set does not speak to an outsider, which listed the set as its peers all the same.

**Fix.** An outsider lists no peers. Nor does it for its first 2.4 s in the set, while the others' presences are on their way.

**Test.** `a_gateway_calls_no_other_silent_before_or_as_it_enters_the_set`.
