# `vouch` run as root leaves a gateway unable to vote

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** Root vouched for the folder of the service's user. The gateway then could not write `synced`, and never voted.

**Cause.** The command writes new files, which belonged to its caller.

**Fix.** Run as root, it gives root's files in the folder to the folder's owner.

**Test.** Only the case `vouch-as-root-leaves-a-gateway-without-its-vote`, since it needs root.
It came out right.
