# Links that got longer made every gateway call itself cut off

**Found by** the case `links-that-get-longer-steeply-stop-saving`, in [the run of all cases](../cases-of-0.6.0.md). No release has the bug.

**How it showed.** The delay on all links grew by 180 ms in a second. Every gateway then answered `unavailable` or `unknown`, and nothing was saved for 15 s. In the same test 0.5.0 saved all but 28 of 10,000.

**Cause.** A gateway [says that it is cut off](../mixed-troubles.md#the-changes) when its links get no acknowledgements in time. That time was about 250 ms plus twice the *least* round trip of the last 30 s.
So on links that had grown to 370 ms, every acknowledgement was late until the old figure expired.

**Fix.** The time is at least twice the smoothed round trip. That differs only where the round trip is over 125 ms above its least.

**Cost.** Behind a queue of that length, a gateway that turns mute says so later. After a sudden step, gateways can still refuse until the first acknowledgements have come.

**Test.** `a_node_whose_links_get_longer_is_unheard_only_once_its_peers_stop`. Without the fix the node took itself for unheard for 8.8 s of 10.
