# Bug 4: seals outgrow their limit, and the chain stops for good

**Found by** the independent test of the core, which a model ran.

**How it showed.** Three of eight gateways got no large datagrams for three minutes. Each takeover opened, got four receipts of five and saved nothing.
Afterwards nothing was ever saved, whatever was restarted or signed off, and no status said why.

**Cause.** A seal reported every slot that its signer had witnessed above the floor. Leaders dropped a seal of over 64 KiB without a word, and only saving raises the floor.
The same mistake was in two more places. The list of armed slots grows by 8 bytes an attempt, even where no opening arrives, and reaches the limit in about five hours.
And each takeover adopted the last one's 64 fragments and added its own, so the tail that the others had to fetch grew as fast as the seals.

## The fix, and why it loses nothing

No rule of validity changes, and `walk.rs` is untouched.

**A seal reports its last two witnessed slots, and raises `covers_from` above the rest.** Say that its highest report is of slot H.

1. Its signer gave a receipt in H, so a quorum armed H. Two quorums share four gateways, so with two liars no quorum of seals says that H was not armed.
2. A walk that uses the seal and reaches H therefore hears H's witnesses. It either waits there, or finds a report, this one at least, and stops.
3. So no walk that uses the seal looks below H. Down to H the short seal and the whole one say the same, and every set of seals gives the same parent.

The seal denies nothing, since no offence holds a slot below `covers_from` against it.

**It lists its last 512 armed slots, in the same way.** Saying nothing is always safe, but it would stop a walk that has to pass all 512. So slots in which nothing can be saved are left out first:

- After 64 slots of stall, gateways send a `Testimony`: how far they have sealed, and the last slot that they witnessed. It leaves after a sync.
- A slot is void if R of its witnesses have sealed it without a receipt. R + K − W ≥ 3 and R ≥ W − 4 then say that it has no saved fragment and none with five honest copies, and never will. The walk passes a slot on the same evidence.
- A slot that is not void has a report, where the walk stops, or lacks witnesses, where it waits. So a walk never needs the 513th.
- Leaving a slot out denies an arming vote. The seal raises `restarted_below` over it, so that convicts only if a saved promise was lost in that slot, which takes three lying witnesses.
- One witness that is heard keeps the last slot that it has witnessed. Step 1 needs that. So the finding is made anew each second, and a slot is listed again when such a witness returns. It is forgotten for good only once all its witnesses have denied it.

**A leader whose parent is in a slot that saved nothing signs only an empty opening** until that is saved.

A seal that a leader does without is logged (`set a seal aside`), and named in its `waiting_for`.
Seals are made from the journal at each sending, so folders that are stuck come free at their first start.

## What was considered and dropped

- **The first version forgot a void slot for good, and had a lasting stop of its own.** We had seen that a witness which was away could have a report of it, and thought a second report enough.
  An independent tester, a model, cut the three holders off for 8 s. The others forgot both reported slots, the walk went below what the holders' seals covered, and the chain stayed stopped after restarts.
  `a_slot_is_listed_again_when_a_witness_that_was_away_has_a_receipt_in_it` was seen to fail on that version.
- *A slot is void on R denials, whoever claims a receipt.* Holders would then have to deny their own receipts, and three lying witnesses could get honest holders slashed though those were heard.
- *Arm only a leader that says that it can open.* That slows the growth, but lying leaders still add to it without end.
- *Refuse to arm at a limit.* Only saving frees the limit, so that is the same stop.
- The first simulated fault was only a small MTU, and showed nothing: among eight gateways a clean handoff's opening is under 1,000 bytes.

## A lying witness

At first a witness kept every slot up to the last that it had witnessed. A liar could name the newest, and after 512 attempts that failed for another reason the chain waited until it stopped lying.

But step 1 needs only slot H, since no walk that uses the seal looks lower. So a witness now keeps only the slot that it names, and for earlier ones it merely does not count among the R.
We dropped the idea of asking for the signed header as proof: a liar has one for every slot whose opening reached it.

`two_witnesses_that_claim_receipts_keep_only_the_slots_that_they_name` arms 1,536 slots beside two such liars, and was seen to fail without this. No whole run is that long.

## What is left

- While a witness is down, its void slots stay in each gateway's own record of votes, at 8 bytes each, though not in the seals.
- The unsaved tail still grows by one opening for each takeover that reaches some witnesses. The walk obliges the next leader to build on it.
- A witness whose seal no longer covers a signed-off slot counts as unheard for it. That can add a charge only if it was heard in the first takeover past that slot and the promise lost to its leader's rival fragment.

## Cost

One more message, `Testimony`, appended to the others. After two takeovers in a row, the first transactions wait one more trip.

## Tests

All were seen to fail with the bounds, the testimony and the log line taken out. The first then fails as the bug did, with "saving has not resumed".

- Simulator, 300 s of fault each: `takeovers_that_open_and_save_nothing_do_not_outgrow_the_seals` and `takeovers_that_reach_no_witness_do_not_outgrow_the_seals`.
- `gateway/tests/seals.rs`: the largest honest seal, each condition of a void slot, and a seal that is set aside.

`testing/cases/saving/chain-stops-for-good-after-minutes-of-failed-takeovers`: saving resumed 1.5 s after a fault of 420 s and 108 openings, and after 0.5 s with `--control`.
Folders that the release had left stuck in that case saved again 1.0 s after a start on this build.

The simulator's three mixes ran 600 seeds each on a build that uses the new rules far more: one report in a seal, and testimony after one slot of stall. One seed failed, `liars` 500291,
where the only follower got a proof 3 s late. No seal or saved fragment had a part in that, and it was not traced further. The shipped numbers then passed 700 seeds each of `crashes` and `liars`.
Two of 700 of `losses` failed on [another change](e9-sign-off-and-forgotten-votes.md). These campaigns are small beside the 210,000 seeds of an earlier release.

`scripts/mutants` has five new wrong variants of these rules. Each was patched in by hand, and the unit tests caught it.
Of its 29 older variants only `checkpoint-after-seal` was run again, and was caught; the machine was too busy for the rest. Another 600 seeds of each mix passed before void slots could be listed again.

`testing/cases/saving/chain-stops-for-good-after-failed-takeovers-and-a-short-cut` resumes 1.1 s after its fault, and its control is right. 200 seeds of each mix passed on that code.
