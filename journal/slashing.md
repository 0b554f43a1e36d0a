# Judging lies and paying victims without the log

The ledger's state is replicated and snapshotted, so it has to stay small, while the log grows by 100 MB a block. Yet it
must judge batches, proofs and claims that are all about that log.

Figures are from two runs of `cargo bench -p tidewater-inbox`, on one core of a shared 32-core AMD EPYC machine.

## Check first, replicate the verdict

Replicas trust each other, so one of them does the costly check and Raft carries only the result.

| input | size | check | command | applying it |
| --- | --- | --- | --- | --- |
| a block's data at peak | 100 MB | 322 to 328 ms to decode and hash, 27 ms for signatures | 154 kB | 0.03 ms |
| 4,000 claims | 8.5 MB | 66 ms | 444 kB | under 2 µs a claim |

One core thus checks batches at over 30 times the peak rate. A batch's summary keeps every fragment's hash. The block needs
those anyway, and they make overlap free: the inbox looks for its own tip among them.

Verifying the two promises of each claim separately took 1,055 to 1,089 ms for the same 4,000. Victims of one fragment
share its header and certificate, so the check remembers each verdict on those, and is 16 times faster.

## Showing that a promise lost

| evidence | cost |
| --- | --- |
| the ledger looks up the index in its log | a disk read in the state machine, which a snapshot could not replay |
| the losing header and a settled rival header | smaller, but pays for transactions that both branches have at the same index |
| a settled promise for another id at that index (chosen) | 2.1 kB a claim |

The chosen evidence has a hole: on an idle chain the log may never reach the index. So a claim without a winner is accepted
once the last block is past the promise's slot and still too short. The transaction might later land on that very index and
be paid although its promise came true. That costs only the liar.

## When the window runs

Counting from the slashing would let a liar report itself while settlement is stalled, and the window would close before any
victim had evidence. It is counted from the first block that settles a later slot than the slashing's. Windows and locks are
in blocks, so a ledger outage uses up neither.

## The split

A liar can be its own reporter and all of its own victims, so whatever is not burnt may return to it. Half is burnt. Paying
first come, first served would favour the liar, who knows first; claims are collected and paid together. Saved and signed
claims have separate limits of 250,000, since a common one could be filled with free signatures to shut out saved promises.
At that limit a block takes 84 to 109 ms to seal, because the state's Merkle tree is rebuilt each time. An incremental tree
was not worth its code at one block in 12 s.

## Never convicting the honest

Each rule was narrowed to what the formats really promise.

- A receipt at or below a seal's floor need not be reported. Leaving it out hides nothing from the takeover.
- An arming vote's `previous` may overstate after a restart, so it is evidence only of what was *not* armed.
- Two seals of one gateway are never compared. Later ones rightly differ.
- Votes sign no gateway id, and a key may register again under a new one. A proof counts only from the first slot of that id.

One rule had to be loosened. Verifying a false seal in full would let its signer escape by citing a floor from an epoch that
the ledger has forgotten. Only its signature is checked: an honest gateway signs no malformed seal.

## Noticing

A node's watch compares each header and receipt with its two neighbours only. Its memory must be bounded, and evicting the
oldest entries would let a liar flush out its lie by signing junk for later slots, just as evicting the newest would let it
block the watch in advance. It keeps what is nearest to the highest saved fragment, which no liar can move alone.

Sending peers the newest headers misses a fork once the log has moved on, and random ones rarely hit it: a slot has hundreds.
But the last header of the shorter branch always conflicts with a header of the longer one, and a lone stray is such a last
header too. So the sample is made of headers that have no known child.

The proof against a restarted seal needs a lost promise, which only its holder has, so a claim starts it. One kind was long
missing: a quorum of late seals, at least four of them false, can say that a saved slot was never armed, while its witnesses
stay unheard or report truthfully. Four liars could mark their seals restarted and lose nothing. The arming votes are in the
lost opening, which no settled log has. Putting them in each promise would cost 3 KB a promise, and in the store a new record.
So a node keeps them in memory, for 64 such slots. It accuses only if the denials were a quorum, since fewer changed nothing.

The ledger's rule for a restarted seal was at first looser than the nodes': any lost saved promise of the slot would do, whatever
lost it. An operator who had restored a backup could then pay for others' lies, with a seal that no takeover had used. The proof is now
`lost_by_seal`, which carries the final opening, and the takeover rule itself says whether the seal counted. Asking whether the result
would have differed without that one seal is no option: among five false seals, none is needed by itself. A takeover that built
on a rival which reaches as far convicts no holder, since the rival could have won anyway and its leader answers. `c9c3a4c` had another form
of this proof, which did not run the takeover rule, and so could not tell that a floor in the slot makes denials of arming harmless.

A claim is still paid from a denier's stake only if that gateway also led the slot or signed the promise.

## Two failed runs of `liars`

At `92274c2`, seeds 21 to 23 ran beside three audits and a simulator campaign, at a load of up to 160 on 32 threads. Seed 21 passed.

- **Seed 22: `proof_late`.** One follower held a proof after 2,012 ms, where 2,000 are allowed. The lab runs a crowd of followers at low
  priority, and their lag had a p99 of 15 s, so starvation is the likely cause. Nothing was changed for it.
- **Seed 23: `order_not_kept`, three times.** The clients were those of the censoring gateway, in the 70 ms after its slot. The lie held back
  its own users' censored transactions and let their later ones pass, and the next leader got them in that order. So the liar reordered them,
  which `censor` is not meant to do. It now holds everything behind the first censored one. The check is unchanged.

After that change the same three seeds ran once more, beside the simulator only. None had a violation, and proofs took 109, 78 and 215 ms.
