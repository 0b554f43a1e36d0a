# `vouch` fails after a second move

**Found by** an independent test of [vouching after a start](moved-from-a-full-disk.md), which a model ran.

**How it showed.** Three gateways of eight crashed, started on rescued copies, were stopped and moved again, and then vouched for. `vouch` said that they would take the copy, and the chain still waited for a sign-off.

**Cause.** For any folder that is a copy, `vouch` accepted the present votes and deleted `copied.votes` unread. A start on the second copy overwrote that file with the blank run's votes, or removed it.
The file also outlived a copy that was believed. If the gateway later gave up its votes as out of date, `vouch` joined the file's with the new ones, and so claimed a record that lacked all votes in between.

**Fix.** A start on a copy joins its votes with those that the file has. `vouch` first accepts the present votes, then gives back the file's, and removes it last, so it can be repeated after a power cut at any step.
The first start after the verdict on a copy removes the file if the copy was believed. Otherwise it renames the file for the slot from which the new votes cover, and it counts only while they do.

**Option that lost.** Writing that slot into the file. That needs room, so a start on a full disk would have had to drop the votes or leave them unbound.

**Left.** One `vouch` covers every copy since the votes were last whole, so it is wrong if an earlier one of those was a backup. The manual says so.

**Cost.** None.

**Tests.** The store's `vouching_gives_back_all_votes_after_any_moves_starts_and_power_cuts` plays random sequences of crash, stop, copy, start and `vouch`, with power cuts inside the last two.
It and `vouching_gives_back_nothing_once_votes_are_given_up_for_another_reason` were seen to fail without the fix. The case is `vouch-fails-after-a-second-move`, also with `START=1`.
