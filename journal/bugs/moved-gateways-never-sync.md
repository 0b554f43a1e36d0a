# A power cut soon after a move wipes a gateway's journal

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** Eight gateways were moved by the manual, saved for some seconds, and lost power. The older segments of each copy were empty files, so each gateway cut its whole journal, with all that it had synced since the move.
The chain waited, and the sign-off lost about 90 saved promises.

**Cause.** A start synced only the newest segment that it found. The rest of a fresh copy was in the page cache. [The same fix for replicas](moved-replicas-never-sync.md) had left gateways and followers out.

**Fix.** Unless `synced` shows that the folder is the node's own, a start or `vouch` first syncs every file in it and in its folders. A node has few enough files to sync one by one, and so does not wait for other programs' writes.

**Cost.** The first start on a copy, or on a folder of 0.2.0 or earlier, waits until that is on disk. If the disk has no room for it, the node starts without.

**Tests.** The store's `a_start_or_vouch_syncs_every_file_of_a_copy_and_not_of_the_nodes_own_folder` counts the syncs, and was seen to fail without the fix. Only the case, `moved-gateways-lose-saved-promises-in-a-power-cut`, shows the loss.
