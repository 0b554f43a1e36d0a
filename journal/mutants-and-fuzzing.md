# Mutants and fuzzing before 0.4.0

Neither had run since the saving path was rebuilt. Times are from four cores of a busy machine, with the workspace at optimisation level 1.

## The mutants had become too slow to run

`scripts/mutants` ran all three test programs with no patch, and then whole programs for each variant. That first step alone took 17 minutes, about ten of them in the simulator's tests.
Half of the 33 mutants need more than the model check, so a run would have taken about three hours.

Since `eb0c984f` it tries each mutant's likely tests first, stops at the first failure, and builds incrementally. Only the tests that caught a mutant are run with no patch.
A run takes nine minutes. The changes were not timed apart, but a mutant that the model check catches now takes about 5 s, where its build alone took 50.

Stopping early has a trap. A test can fail on any numbers but the shipped ones, and so catch a mutant for no good reason. The sound variant with eleven witnesses showed that: a new test
expected ten. That variant now patches the test's number too, and the mutants of the numbers go first to tests that hold for any sound ones.

`arming-votes-not-kept` passed the model check, the unit tests and the simulator's test of a hidden slot. The rest of the simulator was stopped after four minutes with no failure.
By reading, a second path hides it: the votes are handed over again when the slot loses. `f612031b` adds a unit test of the first.

On `db2bb6b9` all 33 are caught: 16 by the model check, 10 by the simulator and 7 by unit tests. The sound variant passes.

## Fuzzing

The recorded traffic that the targets damage was all of version 3, and no target reached the ledger's state. `53681817` adds traffic of version 5, the target `inbox` and six decoders.

There was one finding, after 11 s of `formats`. A board of the ledger decoded, and encoded to other bytes. Borsh takes a set's items in any order, and repeated, unless its feature
`de_strict_order` is on. We know of no harm from it. `e18ae661` turns the feature on for every set and map; each release wrote them in order.

On `8dc7ebaf` each target then ran for three minutes, from the corpus of an earlier three or five, with no finding.

| Targets | Inputs for each |
| --- | --: |
| `formats`, `net`, `stream`, `websocket` | 1.9 to 4.6 million |
| `api`, `relay`, `replica` | 355,000 to 562,000 |
| `handshake`, `link` | 72,000 to 84,000 |
| `gateway`, `inbox`, `store` | 2,900 to 11,300 |

The last row is too few to show much.

## A longer run after 0.4.0

`fb40b73b` gives `inbox` the new votes and consents. With that target and the product of `2b24cc99`, the three ran from empty corpora, each on a core that other work shared. They found nothing.

| Target | Minutes, and of those on the core | Inputs | Edges reached |
| --- | --- | --: | --: |
| `gateway` | 60, 42 | 252,917 | 24,390 |
| `inbox` | 60, 42 | 108,547 | 9,483 |
| `store` | 60, 44 | 1,680,650 | 3,272 |

`store` had all but stopped reaching new code, and the other two had not.
