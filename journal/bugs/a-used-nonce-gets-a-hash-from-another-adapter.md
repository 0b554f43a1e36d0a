# A used Ethereum nonce gets a second hash from another adapter

**Found by** a model that read the backlog, and then held one of two real adapters' feeds for 2 to 5 s.

**How it showed.** A payment ran, and its block became final. The lagging adapter was given another with that nonce, and sent it. Its wallet had no answer, asked the
sound adapter, and got a hash. That happened in six tries of six. The second payment never ran.

**Cause.** An adapter answers a repeated send from the entry's ticket, which only says that the backlog has no rival. The backlog lets go of a transaction once it is final.
An adapter's own send had the same hole, if a rival was read and became final between its verdict and its entry. That one was only read in the code.

| Option | Verdict |
| --- | --- |
| Remember used nonces for some blocks | Anyone can put the stale entry in the log later |
| Read the account for each entry in the log | Every adapter would pay for all the others' traffic |
| **Compare the nonce with the account's, once the send has its ticket** (219c58f0) | The verdict's state serves unless a block has closed since, so most sends read nothing more |

Now none of six tries gives a hash. The error is -32002 with `nonce too low` while the entry is not final, and a plain refusal after that. A repeated send now needs an engine that has caught up.

**Test.** "an entry whose nonce a final block has used gives no hash" in `evm/test/carry.test.ts`. It failed before.
