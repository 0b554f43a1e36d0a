# Verifying in JavaScript

## One description of each format

A verifier has to refuse JSON with a wrong shape, and then hash the Borsh form of what it accepted. If these were two pieces of
code, a field could be shown to the application and not hashed. `formats.ts` describes each structure once, and the check, the
encoder and the TypeScript type all come from that. Values stay in their JSON form, so a preconfirmation can be stored as it is.

The client was written from `docs/reference/formats.md`, and matched the shared vectors for hashes, the draw, promises, pages and fates on its
first run. The vectors lacked one thing, the bytes of the transaction that loses, which a claim needs.

The formats allow a verifier to refuse integers above 2^53. That would have made the client useless on a chain with a large
supply, since even the chain id hashes the balances. Such integers are quoted before `JSON.parse` sees them, and amounts are `bigint`.

## Signatures

| On one core of a busy virtual machine, Node.js 20 | Verify | Sign |
| --- | --: | --: |
| `@noble/curves` | 1.97 ms | 0.59 ms |
| OpenSSL through `node:crypto` | 0.09 ms | |

A saved promise has at least six signatures, so verifying is about half of a send on loopback, which took 24.7 ms at the median
and 33.4 ms at p99. With 200 sends in flight, one process reached 150 a second. It read a log of 885 entries at 5,300 a second.

OpenSSL is 20 times faster, but it and WebCrypto do not follow ZIP-215. A leader could sign a header that witnesses accept and they
refuse, and every such reader would stop at that entry for good. Trying the native verifier first and the slow one after a
refusal would be sound, and is the thing to do if this cost comes to matter. It would make verification asynchronous in browsers
and add a second path. [That has since been done](shared-streams.md#the-platforms-cryptography) for Node.js. At first there was one verifier, and a cache of 4,096 signatures, so that a certificate is checked once.

The library's source shows that it hashes `R` as received and not re-encoded, as ZIP-215 requires. A test with a non-canonical
`R` holds it to that.

## Expiry

Taking the slot from one node lets that node have a transaction signed that becomes valid days later. Taking it from the local clock
fails for every user whose clock is 20 s fast. The client wants two of them, the local clock or nodes, within five slots of each
other, and falls back on one node only when no two agree. It never signs again by itself after `expired`: a gateway can refuse
falsely and order both.
