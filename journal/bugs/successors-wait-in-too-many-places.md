# Successors are refused falsely, overtaken or dropped

**Found by** the testers `history` (the second row) and `record`, both models, on 0.4.0.

| Case | How it shows | Cause, by reading |
| --- | --- | --- |
| `only-submission-of-a-successor-is-refused-and-ordered` | A transaction that was sent once is refused, and is in the log. | `outbox/orphans.rs` takes a forwarded successor back, and admission then refuses it. |
| `gateway-refuses-a-successor-that-it-has-forwarded` | The same for a repeat. | The same |
| `plain-transaction-overtakes-a-successor-on-one-stream` | With no fault, about 60% of such pairs change places. | The successor waits outside its client's queue. |
| `successors-are-refused-behind-a-predecessor-that-waits-at-the-gateway` | The refusal names a predecessor that the gateway holds. | A woken successor waits for credit while its own successors' time runs. |
| `stopping-gateway-drops-a-waiting-successor` | After SIGTERM it gets no answer. | `pending` does not count it. |

**Open.** [A patch](../where-successors-wait.patch) against `6040f9e7` has an attempt, with a journal entry of its own. It has a new successor wait in its client's queue, and leaves a forwarded one in the outbox.
Eight tests that failed before it pass. But it also makes the simulator's check of order stricter, and two runs fail that: seed 734000019 of `backups::a_short_campaign_…`,
probably because the check does not follow a successor's descendants, and seed 4 of `hostile::successors_that_expire_…`, which is not traced.
It loosens `slow_answers` to 550 ms behind a waiting successor, which nobody else has read. No case was run on it.

The tester `queues`, a model, read the patch. It found two tests weaker in it, and expects two further cases to fail on it: `successor-is-overtaken-when-its-predecessor-comes-on-another-stream`,
which fails today too, and `idle-gateway-calls-itself-overloaded-when-two-streams-cross`, which does not.
