# `vouch` fails after a second move (open)

**Found by** an independent test of [vouching after a start](bug-new-moved-from-a-full-disk.md), which a model ran.

**How it showed.** Three gateways of eight crashed, started on rescued copies, were stopped and moved again, and then vouched for. `vouch` said that they would take the copy, and the chain still waited for a sign-off.

**Cause.** For any folder that is a copy, `vouch` accepts the present votes and deletes `copied.votes` unread. A start on the second copy overwrites that file with the blank run's votes.

**No fix was tried.** The file would have to outlast further copies, and be joined with the votes since.

**Test.** `cases/vouch-fails-after-a-second-move` is expected to fail.
