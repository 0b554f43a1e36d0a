# Ordinary input stopped an attester, or was misread

**Found by** a tester of withdrawals, a model. No release has it, but for the mark on standard input.

| Input | Was | Is |
| --- | --- | --- |
| a blank line among reports, or a byte order mark | `attest` ended | skipped |
| a bad report | always "at line 1" | the line's number comes first |
| a byte order mark on standard input, for a proof or a promise | refused, though a file with one is read | read |
| `/withdrawals/KEY` or `/balance/KEY` with capitals or `0x`, which the command line takes | no withdrawals, no balance | refused, with the form that it takes |
| `--proofs URL/` for `balance.js` | the server's usage | read |

**Tests.** `a_running_chain_gains_attesters_who_pay_its_deposits_out_and_stop_a_theft`, and `examples/exchange/test/withdrawal.test.ts`. The earlier programs gave the answers under "Was".
