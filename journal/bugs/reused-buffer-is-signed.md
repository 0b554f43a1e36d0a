# The TypeScript client signed what a reused buffer held later

**Found by** an independent test of the clients, which a model ran.

**How it showed.** Three sends from one buffer, which was refilled between them and not awaited, all signed its last contents.

**Cause.** `sign` read its payload after it had asked a node for the slot. `submit` and `outcome` kept the caller's buffer too, so a preconfirmation or an error could hold other bytes than those sent.

**Fix.** All three copy at the call. `Key` did already.

**Cost.** `error.transaction` equals the bytes given, and is no longer the same object.

**Test.** "a call keeps the bytes that it was given, though the caller reuses its buffer". I saw it fail without the fix.
