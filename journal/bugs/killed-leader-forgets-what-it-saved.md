# A leader that is killed forgets what it has just saved

**Found by** the tester `signoffs`, a model.

**How it showed.** A leader and seven witnesses saved three entries and were killed. The leader came back on its own folder with a saved length of 0, and the sign-off lost all three.
The case is `sign-off-drops-what-a-restarted-leader-saved`.

**Cause.** The journal keeps a record in memory for up to a second, unless a vote waits for it, and no vote waits for a leader's fragments. So its disk lacked them.
It did have the certificates, in the records of the promises that it had given out, but a start never showed those to the log.

**Fix.** A leader begins to write each fragment just after it has sent it. A gateway that starts gives its log the certificates of its promises. That also serves a witness, whose
last certificate is not synced until its next receipt.

Nothing waits for the leader's write, since a leader with a slow disk would then slow every user. So a crash can still take what that disk had not written by the time that the witnesses had synced, and a power cut the last second.
The leader is not one of the copies that make a promise saved.

**A first attempt** synced each fragment, and passed the case too. But in the lab's flood test, saving then paused for 381 ms where 300 are allowed. Four seeds gave 381, 170, 135 and 135 ms, against 195, 264, 102 and 111 without it,
so that may be chance. A write costs the leader less in any case.

**Cost.** The leader's disk gets a write for each fragment, on another thread.

**Test.** `a_leader_that_is_killed_as_it_answers_comes_back_with_that_entry_saved`.
