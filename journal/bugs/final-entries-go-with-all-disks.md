# Final entries are lost with the disks of all who hold them

**Found by** a model that compared [the limits](../../docs/reference/limits.md) with the promises.

**How it shows.** A transaction becomes final while the ledger is down, and every gateway then loses its disk. After a sign-off the chain goes on from its settled log, and gives the index to another entry. The final log is promised never to change.

**No fix is possible** but to wait for ever, as the chain does until its operators sign off. No gateway or replica has the entry, or knows that there was one. Followers may, but they are not bound to keep or serve anything.
To call nothing final until the ledger has it would make that level the same as settled.

**Test.** `testing/cases/sign-offs/sign-off-after-all-disks-are-lost-replaces-a-final-entry` is expected to fail.
