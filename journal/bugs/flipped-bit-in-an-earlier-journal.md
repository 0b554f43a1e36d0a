# A flipped bit in an earlier release's last sync passes for a torn write

**Found by** a model that read [the fix for damage to the last sync](e17-losses-without-a-trace.md).

**How it showed.** Only in a test of the store. It takes a power cut under 0.2.0 or earlier, a flipped bit in the last sync, and a first start by this program. The gateway then forgot a vote and did not know it, as 0.2.0 itself does.

**Cause.** That fix relies on a second sync, which those releases did not make. It also removed the search for one flipped bit.

**Fix.** The search is back for a folder whose `synced` has the twelve bytes of those releases. Other journals do without it, since a torn write can happen to be one bit from whole, and would cost the votes.

**Left.** A lost sector in such a sync leaves the same bytes as a torn write. An upgrade after a clean stop has neither risk, since `synced` is then up to date.

**Test.** The store's `a_flipped_bit_in_an_earlier_releases_last_sync_is_not_taken_for_a_torn_write`, seen to fail without the fix.
