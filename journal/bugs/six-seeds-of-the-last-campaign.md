# Six seeds fail in the last campaign before 0.4.0

The campaign ran on `8cab1771`. Each seed fails with the same first message on `21972fd2`, so the changes between them are not the cause.
None was fixed in that release. The causes below come from reading traces and code.
To see one, run `tidewater-lab sim --mix MIX --seed N --trace`.

## One sign-off is not enough: `losses` 1100002151, 1100004874 and 1100007462

A leader and six witnesses lose their disks, one gateway joins and one leaves. The sign-off is ordered 0 to 56 ms after a partition ends.
No slot opens afterwards, and saved fragments are unsettled when the run ends. Gateways wait for "a quorum of gateways with their disks, to speak for slot N".

| Seed | The sign-off covers slots below | Most or all gateways wait on slot |
| --- | --- | --- |
| 1100002151 | 6 | 6 |
| 1100004874 | 5 | 7 |
| 1100007462 | 5 | 5 |

This matches the known issue of a sign-off that is too low. The plans order only one, so they do not show that a second resumes the chain.
In the first two, the sign-off's floor is the highest saved fragment. In the third it is sequence 161, and 162 was saved.
These three [have since been traced](one-sign-off-is-not-enough.md).

## Liars in a row stop saving for 14.6 s: `liars` 1100008229

Five leaders equivocate and another forks, among eight gateways. No slot opens between 18.9 s and 33.6 s. Then saving resumes.
The checker finds only the pause. This is the known issue of several lying leaders in a row.

## A transaction expires before it is ordered again: `liars` 1100001953

The transaction loses its place in slot 1, whose leader equivocates. It expires after slot 21. Only slot 4 opens in between, at 7.98 s, and its leader is convicted
51 ms later. A zone is paused until 20.45 s and four gateways are convicted, so the next slot to open is 23.
The checker finds nothing wrong with the claims or the saved promises.

The checker is probably too strict: the transaction had under 0.1 s of an open slot. Which test in `testing/sim/src/second_chance.rs` counts that as a chance was not established.
`had_a_whole_slot` is the suspect, since equivocation does not mark a slot as spoilt.

## The checker overlooks an advance: `liars` 1100004139

The message is "a user was paid 200000 and has 300000". Gateways make nine claims, and stakes pay 900,000. Users make four more claims, and four are waiting when the run ends.
When a paid claim for a signed promise is raised to a saved one, the inbox clears its `paid` and keeps the amount as an advance, which it deducts later.
`judge_claims` adds up only `paid`. Four advances of 100,000 explain the whole difference, so this looks like the checker's error. It should count the advances.
