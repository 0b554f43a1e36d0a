# Ethers reuses a nonce behind a proxy that rewrites calls

**Found by** a model, and listed as K52. [An earlier fix](ethers-nonce-is-held-too-briefly.md) had left it.

**How it showed.** A second send within 250 ms failed with `nonce too low`.

**Cause.** The adapter knew ethers by the order of a call's fields, which a proxy changes.

**Fix.** It goes by the parameters, which a proxy keeps: ethers writes the address in lower case, and viem with its checksum. Holding every answer would have been simpler, but takes viem's send from 79 ms to over 250.

**Cost.** Other libraries that write lower case now wait 250 ms for a `pending` nonce too, where they waited up to about 100.

**Test.** `ethers_is_known_behind_a_proxy_that_rewrites_calls`, which was expected to fail. The test with the real ethers still passes.
