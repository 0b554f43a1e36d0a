# Every start of an attester placed a hold

**Found by** a tester of withdrawals, a model. It was known issue K76.

**How it showed.** An attester restarted, held a result, and died before its engine was back. All withdrawals stopped until a vote.

**Cause.** It holds what it has not checked by half the delay, and stores nothing. With a delay of a day, some result is always past that, so a start held what it had checked hours before.

**Fix.** The ledger already keeps an attester's last lifted hold, which says that it has checked that far. From version 8 it takes such a lift with no hold before it, and an attester sends one for each result that it has checked.
No result can be accepted below an earlier one, so that word covers nothing unchecked. A lift never ends a hold of another slot.

| Also considered | Why not |
| --- | --- |
| A time of grace after each start | A false result can ripen in it, and a slow engine outlasts it. |
| A file of what it has checked | It is gone with a container, and could be stale or copied. |
| Holds that lapse | A lying majority could wait one out. |

**Cost.** One more entry in the ledger's log for each attester and block.

**By design,** an attester whose engine is half a delay behind still holds, and that outlasts its death.

**Tests.** `withdrawals::version_8::an_attester_that_restarts_holds_only_…`. `withdrawals::random` replays old lifts beside lying majorities.
