# Followers stay on a branch that has lost

**Found by** the simulator, `liars` 300001489 on c85eceb, in a campaign that a model ran. It has not been shown on real processes, where a follower whose log stands still also reads the ledger.

**How it showed.** A lying leader's saved fragment lost to its rival. All three followers had it, and none got any further in 36 s.

**Cause.** A follower asked a gateway for what follows its log, and the answer did not fit. So it asked again from its checkpoint, but that request always went to a follower, who sent the lost branch. That ended the search, and it all began again.

**Fix.** The peer whose answer did not fit is asked again, for as long as its answers fit and lead on. So a liar can hold the search for one pass over the log that is not final.

**Option that lost.** Asking only gateways in such a search: thousands of followers meet the same fork at once.

**Cost.** Such a peer gets a few requests in a row, within its usual rate.

**Test.** `protocol::a_follower_leaves_a_lost_branch_though_its_peers_are_on_it_too`, which was seen to fail without the fix. With the fix, that seed passes on that commit.
