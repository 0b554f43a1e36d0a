# Who checks which signatures, and with what

## The problem

A transaction's signature is checked nine times: by its gateway, the leader and seven witnesses. At 200,000 tx/s that is half
of all CPU. Nobody else checks it, since five receipts vouch for it.

## The library

Microseconds for a batch, best of 200, on an AMD EPYC with AVX-512 IFMA:

| signatures | 1 | 2 | 4 | 6 | 16 | 64 | 512 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| commonware, release build | 16 | 68 | 73 | 74 | 109 | 314 | 2,144 |
| the same with fat link-time optimisation | 14 | 63 | 63 | 65 | 98 | 298 | 1,936 |

So up to four are checked singly. Link-time optimisation would gain a tenth, and took longer than all the compiling; it is off.

Without IFMA that library is about a quarter slower than `ed25519-zebra`, and the first timings happened to run on such a
machine. The choice is now made at run time. Both follow ZIP-215, and a test holds them against each other on the edge cases.

## Fewer checks: considered, not built

**Five of the seven witnesses check each fragment.** Any five receipts then include three checkers, one of them honest, so
it is safe, and it saves two checks of nine. It fails on progress. A lying leader can get the two others to sync an invalid
fragment. Their seals then report a chain that the next leader must set aside, and with eight gateways and the liar silent
the rest are no quorum. The chain would stop for good.

**The leader trusts gateways.** One check of nine, and the first on the critical path. But one bad transaction from any gateway
would end the slot, and since forwards are not signed, each of 64 leaders would have to learn of the culprit by losing one.

**The user's gateway does not check the receipts** that it passes on, since the client does. That is 74 µs for each answer,
about a tenth of the CPU in `peak`. But a lying collector could then make an honest gateway give a wrong answer.
