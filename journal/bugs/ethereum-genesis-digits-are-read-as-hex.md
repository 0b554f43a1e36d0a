# A decimal quantity in the Ethereum genesis is read as hex

**Found by** the tester "public", a model.

**How it showed.** `"gasLimit": "30000000"` gave blocks of 805 million gas. The base fee and nonces were read so too.

**Cause.** Ethrex takes those fields for hex, with or without `0x`.

**Fix.** An engine with an empty folder refuses such a file, and names both readings. One that has blocks keeps its reading, and warns. JSON numbers, which were refused, are taken.
Reading the digits as geth does would have been worse: an engine that joins an old chain, or has lost its disk, would make other blocks than the rest in silence.

**Test.** `digits_with_two_readings_found_no_chain_and_change_none` in `evm/ethrex/src/genesis.rs`.
