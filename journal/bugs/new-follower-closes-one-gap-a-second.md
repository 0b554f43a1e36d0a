# A new follower among old gateways closed one gap a second

**Seen** in a rolling upgrade from 0.5.0 with two levels of followers: an upgraded follower fell 17 s behind, until gateways were upgraded too. The fault was never released.

**Cause.** In the old trees a new follower asks for no missing shard, so each incomplete bundle is a short gap to fetch. Only a full page prompted the next request. After a short one, the follower waited as long as it had been stuck, which was again a second.

**Fix.** Any useful answer prompts the next request while saved fragments are missing. [The runs](../followers-trees.md#beside-050) need the old program, so only `scripts/test-upgrade` covers it.
