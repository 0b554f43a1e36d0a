# Upgrades with no stop

## The problem

All three upgrades so far stopped every node, which 64 companies cannot arrange. [Rules by epoch](rules-by-epoch.md) and a wire version in the handshake were built,
but no two programs had ever shared a chain, and no process had met rules that it lacked. So I read every place where one release meets another's bytes.

| Place | Found |
| --- | --- |
| Sessions, gateways' and the relay's messages | Ready. An unknown kind is dropped, and nobody is blamed. |
| A client's request to a replica | Ready. An unknown kind is refused, and the client tries the next replica. |
| SIGTERM | Ready. A gateway hands over first. |
| Replicas' greeting | **Stopped the ledger.** It held a number that each new kind of entry raised, and replicas answered only their like. The first to be upgraded could not rejoin, and with the second of three the majority was gone. |
| A replica on too old a program | **Unsafe.** It went on applying the log, and would have sealed and endorsed its own version of the block that publishes the new rules. |
| Who runs what | The ledger knew only the highest rules of each node, so a release with no new rules was invisible. |

## When releases may differ

These were weighed and not measured: they differ in what can go wrong, and not in cost.

| Option | Verdict |
| --- | --- |
| Old replicas skip entries that they do not know | Their state then differs, and so do their blocks. |
| The leader uses a new kind of entry once every replica has said that it knows it | The last replica's restart would end everyone's way back, with nobody having decided that. |
| **Nothing stored changes before the block that publishes new rules** | Chosen. There is one point of no return, and a quorum orders it. |

The price is that a fix of the ledger can no longer be a quietly appended command, as most were up to now. It takes a version, and so an order, and clients that know it.
One trap remains for a later release: old replicas apply the *votes* for its rules. It may judge its new settings when the leader checks a request, but not when a vote is applied.

A replica now looks at the schedule after each entry and each snapshot, and stops before it can endorse anything under rules that it lacks. I first left out a snapshot of an unknown layout,
since that fails safely. But Raft then restarts twice a second for ever, and a replica that was down during an adoption meets just that.

## Who runs what

The handshake could carry the release. That is fresh at once, but a gateway would know only its peers, replicas use another transport, and a node that is down would show nothing.
The word that each node gives the ledger anyway now has six bytes more. It costs one entry for each upgrade of a node, and is up to two blocks late. Followers are in no list: nobody knows them all, and no order waits for them.

## The test

A switch in the product that plays a later release would test the switch. So `scripts/test-upgrade` builds a second program from a patch. Its rule shifts the order of leaders by one,
which no node can get wrong for even a slot and stay on the chain. The patch's hunks have no context, and CI checks that they still apply.
That they compile is not checked, which takes minutes. Within an hour an import that the patch used had gone.

Both runs had 23 nodes and the lab on four cores of a busy host, in the dev profile at opt-level 1, with 4,000 transactions a second and no network delay.

| Commit | Seed | Saved and settled | Refused once as unavailable | Takeovers | Longest gap |
| --- | --: | --: | --: | --: | --: |
| `ca97eefa` | 1 | all 599,607 | 125 | 0 | 140 ms |
| `a3c190b0`, with the patch of `4b64cc34` | 2 | all 600,653 | 112 | 0 | 112 ms |

The first passed at its first try. The cores were crowded, with a median wait of 35 ms, so the gaps say little about a quiet machine.

In a trial I then went back too late. The gateway logged which version it lacked, was listed as absent, and was ready again 9 s after the next upgrade began. The replica stopped with status 3, and the
later program went on from its folder.

Nothing here proves that a *real* next release keeps to the contract. `EARLIER_PROGRAM=... scripts/test-upgrade` is the check for that, and cannot run before 0.4.0 exists.
