# A gateway whose disk slowed first stayed unready after all were as slow

**Found by** an independent test of the clients' and the API's fixes, which a model ran. [The fix for slow disks](slow-disk-delays-a-ready-gateway.md) caused it.

**How it showed.** Two gateways' syncs went to 300 ms, and 6 s later all others' did. In two of four runs one of the two was still not ready 25 s later, though its users were served as fast as any.

**Cause.** Only a late sync renewed the time that counts as on time. Once trips had grown to match the disk no sync was late, so the old time stayed.

**Fix.** The verdict ends once trips have matched the disk for 5 s. The report suggested that one such trip should do. But a takeover gives one, and readiness would come and go.

**Without users.** A further independent test, which a model ran, sent only through ready gateways (`testing/cases/disks/sound-gateway-stays-unready-when-all-disks-are-slow`). One that had lost its users saw no trip, and stayed unready.
A witness now times one fragment after another, from its receipt to the news that it is saved. The least such time over 5 s counts as a trip, but can only end the verdict. The least is taken since a takeover, or a slot that needs this disk, makes some fragments slow.

| Idea that lost, on paper | Why |
| --- | --- |
| The verdict lapses without trips | A disk that alone is slow would get its users back again and again. |
| The time to save in its own turns | Among 64 gateways those are two minutes apart. |
| Each gateway tells its sync time in its presence | Earlier releases could not read that. |

**Cost.** One more label of `stage_seconds`. The verdict lasted 7 to 16 s after all disks had slowed, and in a large set lasts until the gateway has been a witness two or three times.
With three slow disks of eight, many slots need one of them, so such a gateway is now and then ready for a few seconds. An independent test, which a model ran, noticed that. In one run of 80 s it happened twice, to one of the three.
One that kept its users did the same before. It refuses nothing either way.

**Tests.** `a_disk_that_slowed_first_is_no_longer_slow_once_all_have_been_for_a_while`, `a_gateway_without_users_is_no_longer_slow_once_all_that_it_witnesses_is_saved_as_slowly` and `a_witness_reports_how_long_a_fragment_took_to_be_saved`.
`testing/cases/disks/gateway-without-users-stays-unready-when-all-disks-slow-down` waits for the verdict before it takes the users away. Without the fix it showed the bug in one run of two.
