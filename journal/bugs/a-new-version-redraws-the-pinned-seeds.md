# Each new version of the rules gave the tests' seeds other duties

**Found by** a model that read what 0.6.0 had loosened, and met again when version 8 was added.

## How it showed

Version 8, with no rule in it yet, failed seven tests of the simulator, some of them because an expected failure no longer showed. The quiet half is worse: a seed that is kept for an old bug passes without meeting it.

## Cause

The version is part of the chain's id, and the id seeds the draw and every hash.

## The fix

`Genesis::version_in_id` stands for the version in the id. No file can set it. Both simulators set it to 7, so each seed plays under the newest rules with the duties that it had in 0.6.0. No seed, limit or workload changed.

| Also considered | Why not |
| --- | --- |
| New seeds for the tests that fail | Nothing shows that the others still meet their bugs. |
| Pin those tests to version 7 | They would not test what ships. |
| Leave the version out of the first seed, as a rule | Every verifier would pay for a test's need. |

Uneven sets of over ten still get other witnesses, since [their draw has changed](../seats-by-losses.md). Seeds from before 0.6.0 are not restored.
