# Five places where the documents on the API contradicted each other

**Found by** the listing of the project's promises, which a model did.

| Contradiction | What was wrong | Mended |
| --- | --- | --- |
| `expiry_too_far` had no retry time, though waiting makes it valid | the system | Its `retry_after_ms` is 2,000. It does not count as a sign of load. The TypeScript client therefore tries until its timeout. |
| A repeat "gets the same index", but may get `unknown` | the sentence | A gateway that has pruned those slots cannot know the index. It never gives another, and both clients then find it in the ledger. An entry moves only with a broken promise. |
| `lost` was "for good", but can turn `claimable` | the sentence | A slashing can come at any time, so no block proves that none will. |
| TypeScript "verifies every answer" | the sentence, and [the system](bug-e33-old-evidence.md) | The status, stages and a null `lookup` have no signature to verify. |
| A slow reader "loses nothing", but a response may stay unread for only 10 s | the sentence | One that reads nothing for that long is disconnected, and resumes from its next index. |

**Test.** `api::an_expiry_that_is_too_far_ahead_is_worth_another_try`, which I saw fail without the retry time.
