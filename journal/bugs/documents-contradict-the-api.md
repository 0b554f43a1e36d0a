# Five places where the documents on the API contradicted each other

**Found by** the listing of the project's promises, which a model did.

| Contradiction | What was wrong | Mended |
| --- | --- | --- |
| `expiry_too_far` had no retry time, though waiting makes it valid | the system | Its `retry_after_ms` is 2,000. It does not count as a sign of load. The TypeScript client therefore tries until its timeout. |
| A repeat "gets the same index", but may get `unknown` | the sentence | A gateway that has pruned those slots cannot know the index. It never gives another, and both clients then find it in the ledger. An entry moves only with a broken promise. |
| `lost` was "for good", but can turn `claimable` | the sentence | A slashing can come at any time, so no block proves that none will. |
| TypeScript "verifies every answer" | the sentence, and [the system](e33-old-evidence.md) | The status, stages and a null `lookup` have no signature to verify. |
| A slow reader "loses nothing", but a response may stay unread for only 10 s | the sentence | One that reads nothing for that long is disconnected, and resumes from its next index. |

**Test.** `api::an_expiry_that_is_too_far_ahead_is_worth_another_try`, which I saw fail without the retry time.

## The other ten

A model checked them against the documents and the code.

| Contradiction | Now |
| --- | --- |
| Seven receipts, or five | The README gives both. |
| Replicas are "three or five", or at least three | A slip: `genesis` takes any number from three. |
| The inbox takes overlapping batches, but an upload starts right after the tip | Both hold. The tip can move while an upload is under way. |
| `denied_*` against `false_seal` | The ledger's page maps the names to the encodings. |
| A replica's HTTP port must be private, but listens everywhere | The port has its own limits, and the advice is gone. |
| A lost minority is borne, but not across a restart | [E11](e11-a-restart-beside-a-dead-replica.md) |
| A proof within a slot | [E3](e3-starved-followers-get-a-proof-late.md) |
| Lying leaders and empty disks cost no promise | [E1](e1-saved-fragment-loses-to-its-rival.md), [E7](e7-sign-off-loses-held-promises.md) |
| Saving resumes within 10 s | [E6](e6-starved-gateways.md) |
| The next leader, or a third turn | [E4](e4-forwarded-and-ordered-a-turn-late.md) |

In the last five the promise stands, and the system is what is wrong.
