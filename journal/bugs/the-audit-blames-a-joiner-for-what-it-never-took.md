# The audit blames a joiner for what it never took

**Seen.** A run of `deep-trees` reported `no_censorship` 24 times. Joining gateways had answered `unknown`, and the transactions were never ordered.

**Reproduced** with eight gateways, two joiners and no other fault: 15 reports in 17,537 submissions, with seed 5701. The joiners gave 190 such answers, each within 0.05 s,
and the last as their first epoch was published. The check excused only those within 10 s of the `join`.

**Cause.** No answer was wrong. A gateway cannot know what an earlier process on a lost disk has answered. So until it is first ready it takes nothing, and says `unknown`
where it would refuse. A joiner is not ready until an epoch has it. The check took every `unknown` for a transaction that the gateway had taken.

**Fix.** The check lets a prompt `unknown` pass until a slot after the gateway's own status shows its first epoch. It still reports a late one, and any from a member.
`test_a_joiner_that_no_epoch_has_yet_may_say_unknown_at_once` fails without the fix. The manual said "until it has caught up", which a joiner has, and now names the real condition.

**Not done.** A joiner could refuse outright if it knew that its key was never scheduled. An emptied gateway that has just left looks the same, though, unless a fresh word
of the ledger says otherwise. Clients go to another gateway on either answer, and find joiners only in the schedule, so that would be a mechanism for little gain.
