# Ethers' pending nonce is held for less than its cache lasts

**Found by** a model that tried ethers over WebSocket and with `batchMaxCount: 1`.

**How it showed.** The adapter held the answer for 230 ms, and ethers keeps it for 250. Asked again at once, ethers gave its cached nonce in 30 tries of 30.
So a wallet whose send takes under 20 ms would sign one nonce twice. No send was that quick on this busy machine: 90 in a row all worked.

**Cause.** The hold counted on 20 ms that ethers spends in batching, and those two providers spend none.

**Fix.** It is 250 ms (d0f6a797). Each send of ethers takes 20 ms longer.

**Test.** "ethers gets a pending nonce no sooner than it forgets it…" in `evm/test/open.test.ts`. It failed before, and it also fails if a new ethers orders its fields differently.
