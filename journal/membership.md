# Who is in the next set

The ledger picks each epoch's gateways from what it can see, and it sees only batches. One bad pick is permanent: epochs
never change, and a set that cannot form a quorum stops the chain for good, because a takeover needs a quorum of every set
that it crosses.

## Telling a dead gateway from a slow one

| rule | flaw |
| --- | --- |
| heartbeats to the ledger, or silence measured in time | a ledger that is cut off drops everyone; rejected on paper |
| no signature in 300 slots that ran | a certificate holds only the fastest quorum, so a distant gateway shows only when it leads |
| that, and three of its own turns skipped (chosen) | slower for large sets |

The last two were run on the test fixture (`crates/inbox/tests/ledger/world.rs`) with the default genesis, for 1,800 slots,
once each. One gateway was dead, and the same gateways were always the fastest. The second rule is the third with
`ABSENT_TURNS` set to 0, as of commit 5cad1c8.

| gateways | rule | live gateways marked absent | dead one marked in slot | out of the set in slot |
| --- | --- | --- | --- | --- |
| 64 | silence | 1 | 306 | 470 |
| 64 | silence and turns | 0 | 306 | 470 |
| 256 | silence | 122 | 302 | 470 |
| 256 | silence and turns | 0 | 703 | 854 |

It is tempting to assume that every gateway leads once in N slots. It does not: an epoch has 32 slots and draws its leaders
afresh, so with 256 gateways a given one goes nine epochs without a turn 30% of the time. Counting its own turns needs no
such assumption. A gap of 32 slots or more counts against nobody, since then the whole chain stood still.

## Joining and leaving

A floor of eight members is not enough. Eight live gateways and eight that registered but never started make a set of 16
with a quorum of 10. Nothing settles, so nobody can be found absent either. Changes are therefore paced by the members whose
signatures have been seen: they must exceed the new quorum.

The first version (2ec21fc) kept that spare member when admitting, but let leavers go down to a bare quorum. The test in
which 32 gateways register and never start, while all eight founders leave, ended with a set of six live gateways and two
that did not exist: the next crash would have stopped the chain. Since 5cad1c8 leavers wait for the same margin.

The price falls on small sets. A set of 8 admits two newcomers in a round, of 16 ten, and of 64 fifty-eight, and a round
takes a lookahead.

What is not solved: a majority that registers, shows life and then stops still halts the chain. Only the cost of the stakes
stands against that.

## The seed

| source | who can steer it |
| --- | --- |
| hash of the settled tip or of the block | the last leader, by grinding a payload |
| hash of the epoch number | nobody, but all draws are known for ever, so an operator can time its registration for a good id or pick its zone |
| random bytes from the ledger's proposer (chosen) | the ledger, which is trusted already |

## Clocks and replays

Making the ledger's time monotonic looks safe and is not. One proposer whose clock jumps an hour ahead would pin the time
there, and every batch would be out of turn for an hour. The state takes each command's time as it comes; only the time
printed in blocks is monotonic. A jump publishes epochs early, which delays changes to the set and harms nothing else.

For the same reason orders carry nonces and not expiry times: a jump would purge the record of recent orders, and they could
be replayed once the clock was corrected. Nonces usually mean keeping every account for ever. Here a new account starts at
the count of all orders so far, which is above any nonce that its key has used, so empty accounts can be forgotten.
