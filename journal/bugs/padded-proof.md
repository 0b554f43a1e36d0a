# A liar's padded proof held back the real one, and filled every line

**Found by** an independent test of the core, which a model ran.

**How it showed.** A liar reported itself with a false seal that it had padded to 3.9 MB, and then signed two conflicting fragments. On lines of 50 Mbit/s most gateways had their first proof after 12 s, from the ledger.

**Cause.** A node kept and flooded only its first proof against a gateway, and repeated it every 100 ms whatever its size.

**Fix.** Proofs have three sizes. One of over 16 KiB is flooded once, and then repeated within the budget of reminders. One of over 128 KiB goes only to the ledger. A proof of a lesser size takes the place of the one that is held, so at most twice.

**Tried on paper.** To make large proofs invalid would let a liar escape by padding, and change which stored proofs verify. A limit on seals alone leaves the 4,096 links of conflicting receipts.

**Cost.** Other nodes learn of a proof of over 128 KiB only from the ledger's next block. An honest node makes such a proof for a promise that a takeover among many gateways has lost. Conflicting fragments never need one.

**Test.** `a_padded_proof_fills_no_line_and_gives_way_to_a_small_one`, and the case `padded-proof-holds-back-the-real-one`.
