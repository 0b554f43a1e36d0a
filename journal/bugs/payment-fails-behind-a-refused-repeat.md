# A payment fails behind a repeat that admission refuses

**Found by** the tester "wallets", a model.

**How it showed.** With gateways that ask another adapter, most payments that followed an early nonce failed with "not saved, but it may run".

**Cause.** The adapter repeats an early nonce in its turn. By then it has often run, so admission refuses the repeat. The next payment had named that entry as its predecessor.

**Fix.** A send whose entry fails only for its predecessor waits until the engine has all that is saved, is judged anew, and gets a new entry.
A repeat of an entry that still waits is also nobody's predecessor. That alone would not be enough: any entry is refused so if another adapter has sent the same transaction first.
Signing again alone was tried first. On a starved machine a payment's entry once expired unsaved, probably behind a repeat that no gateway had judged in time.

**Cost.** A payment that is signed again takes a further round, and about 100 ms to catch up.

**Test.** "a payment follows early nonces whose repeats another adapter refuses" in `evm/test/admission.test.ts`.
