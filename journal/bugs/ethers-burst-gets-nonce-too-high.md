# Overlapping sends from ethers failed with "nonce too high"

**Found by** the project's own test under load. That was then loosened, and the fault listed as a known issue.

**Cause.** A send waits for an earlier nonce, whose gas estimate is in the same batch, and a batch is answered whole. [Earlier attempts](../ethereum-on-top.md#a-nonce-that-comes-early) gave a hash for what was not saved, or did not help.

**Fix.** The one cure of that list. From version 6 of the rules, an entry can ask to wait, and is then offered again at the end of ten blocks. A send that holds up reads is saved like that after 250 ms.
So its hash still means saved, and it runs even if its adapter dies. A living adapter also sends it again in its turn, so that later nonces need not wait for the block's end.

An entry asks by its Tidewater nonce. A wrapper around the payload would break clients that check the hash, and letting all entries wait would run what wallets were told is skipped.

**Cost.** Such a transaction takes two entries. If its earlier nonces never come it is skipped, where it used to be refused. A start reads ten slots again.
Junk that asks to wait is looked at eleven times, so only 1 MiB of a slot can wait. That is at worst about 2.4 s for each block, going by the earlier 25 µs for a skip.
One adapter has at most 1 MiB waiting. Beyond that, and on older chains, the refusal remains.

**Tests.** `ethers pays, also in bursts` has its burst of 50 back, and two of 200 that overlap. It fails on 0.4.0 with "next nonce 85, tx nonce 127". `evm/test/carry.test.ts` kills the adapter of a waiting transaction.
The check that such a send is refused became one that its hash has a preconfirmation at once.
