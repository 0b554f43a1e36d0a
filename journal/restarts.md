# How a restarted gateway learns what it may have forgotten

## The problem

A gateway that comes back cannot tell a current disk from last night's backup. If it votes again in a slot in which it has
already voted, it can contradict itself, which breaks the quorum arithmetic and costs it its stake. It needs an upper bound
on the slots in which its earlier life signed anything, from somewhere other than its disk.

## Options

**Boot numbers** (the first design). A quorum syncs a new boot number for the gateway, rejects its older votes from
then on, and reports the highest slot in which it has seen a vote. Not built. Working it through showed two costs. Every
vote would carry a boot number, and whether a vote counts would depend on who looks at it and when; but an opening must
be valid or not for all readers alike, the inbox included. And arming votes go to one leader only, so "the highest slot
seen" would need them sent to everyone.

**A bound from the clock**: never vote more than k slots ahead of one's own clock, and after a restart sit out k slots.
Simple, and wrong as soon as a clock has jumped. Safety must not rest on timing.

**Synced wishes** (built). The pacemaker already makes a gateway wait for a quorum of wishes before it signs anything
for a slot. If wishes are synced before they are sent, then every signature of the earlier life has left a trace on a
quorum of *other* disks before it was made. Nothing has to be fenced off afterwards, and no vote changes its format.

| | Boot numbers | Synced wishes |
| --- | --- | --- |
| Extra syncs for each gateway | one for each peer's restart | one for each slot |
| Extra bytes in a vote | 8 | 0 |
| Validity of an opening | depends on the reader | a function of the opening |
| Rejoin | two round trips and a sync | one round trip |

The price is one more sync on the takeover path, about 1 ms of 150.

## What went wrong on the way

- The first idea was to take the highest answer. One liar, or one clock an hour ahead, would then keep a restarted gateway
  out for an hour. The rank `R + Q − N − 2` drops as many outliers as the answers in hand allow, and wishes follow the
  median clock so that a jump never reaches the disk.
- Treating a first boot as special ("nothing was signed, skip the question") is unsafe: a backup made right after `init`
  looks the same. A first boot asks like any other, and gets horizon 0.
- Gateways that wished as soon as they had rejoined gave later starters a horizon above 0, and a new chain then needed a
  late takeover, 2 s, to open. Now nobody wishes until it hears a quorum.
- With a change of set, one quorum's answers are not enough. A slot is only agreed once a quorum of *every* set between
  the running slot and it has wished for it, so a horizon that falls inside one epoch rules out all later ones.

## A whole set that starts on wrong clocks

Gateways that all start on clocks two minutes ahead seal for a slot 60 ahead, as they must after an outage of two minutes. If the clocks are corrected
and they restart before that slot has saved anything, their horizon is 60, the log is at slot 1, and no slot may start more than 16 early. We first saw this
by reading the code. In the simulator 23 of 280 plans aimed at it failed: 22 stopped saving, and one stopped settling.

| Option | |
| --- | --- |
| Forget a wish that is far ahead of the clock | Safety would rest on the clock. Not built. |
| Hold back any leap for 30 s, like a jump | Every outage of over a minute would last 30 s longer, since users' expiries follow the true time. Not built. |
| Leap only as far as the ledger's time | The chain must start without the ledger, whose clocks may be just as wrong. Not built. |
| Count the early slots from where the gateways are (built) | It changes only what they wish for. One leader keeps the log until the time catches up. |

It goes by the third highest of the gateways' words, so liars alone move nothing. The lead is noted once, and takeovers do not add to it. An earlier rule
counted from the running slot whenever that was 16 ahead. Takeovers alone could get there, and a gateway with no slot to turn to sealed for the next one however early it was.
The audit found that censoring leaders then used up the schedule in a minute.

Two more faults showed on the way, and each has a test that fails without its part of the fix.

- Gateways that restart during such a long turn sit it out. With enough witnesses left the chain went on saving, but nothing became final.
  And the audit showed that a single one was not ready for an hour.
- A leap to the last scheduled slot left the next takeover no slot until the ledger published one, up to a minute later.

With the fix, 1,050 such plans passed. Clocks that stay five to six minutes ahead can still walk the chain to its schedule's end, where a failed leader
means that wait. The ledger could publish by the settled slot too, but a quorum of gateways could then run the schedule ahead without limit.

## What is left

A copy of a folder [has no record unless it spends a ticket](moves.md). A fresh snapshot of a whole disk can go unnoticed, and that gateway counts as one of the two liars that a slot can bear. [One seal more](extra-seal.md) would bear another, and cost too much.

## How long a start takes

A gateway needs the ids of the last minute before it may witness. It read that part of the log twice past the page cache, to check it
and to replay it. After the power cut of all 39 nodes in `crashes`, on one shared and busy disk, that took 6 to 9 s, and seeds 11 and 13
failed to save again within 10 s (gaps of 14.5 and 19.1 s, three of them with the power off). With the second read from the cache
(`7990fd2`) a start took 3.3 s, and the same seeds had gaps of 6.3 and 7.3 s. The machine was busy both times, but not with the same work.
