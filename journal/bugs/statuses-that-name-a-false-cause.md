# Statuses and messages named a false cause, or a command that does not run

**Found by** testers, all models, who followed the operator's manual.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| At the schedule's end every peer was `unfit`, "starting, stopping or behind" | A presence has one word for all reasons, and past its schedule every gateway gives it | A gateway that is itself past its schedule ignores that word | `peers_that_can_take_no_duty_are_unfit_unless_the_schedule_has_ended` |
| With a dead admission service, users read that the gateway was "starting, stopping, behind or cut off" | A stream carries only a refusal's code, whose words listed causes as if they were all | The words say that it is not ready, and give examples, this one among them | None |
| Some thirty messages named a command without its options | Only the manual's commands were parsed | They have placeholders, and a test parses the commands in all crates' strings | `every_command_in_a_message_has_its_options` |

**Left.** While the schedule has ended, a peer that is stopping or has a stuck disk shows as `up`. One status of a replica still names `tidewater rejoin` alone, since `doctor` knows it by its words across releases, and gives the whole command.
