# Two tests raced the ledger's own timeouts

**How it showed.** `junk_gets_a_refusal_and_harms_nobody` and `a_liar_fills_only_its_own_places_…` failed now and then, and also when their process was paused for 9 s.

**Wrong guesses.** We looked for what could pause a process so long. A trace of the two tests' first disk calls had none on a thread that serves sockets. And 199 runs beside a build, ten at a time on four cores, all passed.

**Cause.** No long pause is needed. The product did right in both.

- The liar's test opened 40 connections one after another, and needed the first 16 uploads to stay open meanwhile. A replica drops an upload that stands still for 8 s. A later one then got the free place, stood still too, and ended with no answer: `UnexpectedEof`. So 200 ms for each connection is enough. It failed so with stops of 0.25 s.
- A client with a timeout of zero makes one attempt, and gives that 800 ms. It then reports the silence and not the refusal. It failed so with stops of 0.9 s. The test's own links also race the replica's 3 s for a hello.

**Fix.** The liar begins its uploads together. Both tests repeat an attempt only if it has taken as long as the timeout concerned. A quicker failure or a wrong answer fails as before.

**Trial.** Each test ran ten times while its process was stopped again and again, for 0.25 to 9 s, during its first 45 s. Before, 13 of the 20 runs failed, and afterwards none.
