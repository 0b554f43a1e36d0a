# Fees

One address with no money put 5 MB/s into everybody's log through one lax gateway, and operators earned nothing. So the ledger charges gateways for bytes, and leaves it to them and to engines to charge users.
No transaction, header or vote changes, and nothing waits for a fee.

**Only the ledger's half is built.** `Money::require_no_fees` refuses votes and genesis files that name fees, since without totals each leader would pay for its whole slot. [What remains](#what-remains) is listed below.

## Terms and state

```
Fees  { free_bytes_per_s, target_bytes_per_s, least_price, most_price }     in `Money`, as in withdrawals.md; prices are for a MiB
Total { gateway, slot, fragment: Hash, bytes }                              signed as tagged("total", Total), for the purpose `ledger` and this chain
Bill  { slot, leader, witnesses, price, times, bytes, its fragments' hashes, each gateway's highest total, closes_height }
Tab   { gateway, brought_bytes, paid, earned, debt, credit, free_from_ms }  one for each stake, under the state root with the price
```

A total says: "of this slot's entries up to this fragment, I brought so many bytes." A gateway's balance is the account of its node's key. All times are those in the log's headers.

1. **A bill opens** when the inbox takes the first fragment of a slot whose own terms have `Fees`. It counts the entries' bytes only, so openings and queued messages cost a leader nothing.
2. **The price follows from the log alone.** It starts at `least_price`. Each slot moves it by up to a 32nd, and by at least 1, as its bytes stand to the target for its duration. So a gateway knows it before the slot, also while the ledger is down.
3. **Anyone may bring totals.** One counts if its signer is in the slot's set, its bill is open and has that many bytes, and **the inbox has that very fragment**. The highest of each gateway stays.
4. **A bill closes** 25 blocks after the first block whose tip is past its slot. For each total, in the order of ids:
   - The allowance covers what it can. It grows by `free_bytes_per_s`, and keeps what is unused for 12 s before the slot.
   - The rest costs the bill's price, rounded up. It comes from the signer's balance, and then becomes its **debt**, up to its **credit** of an eighth of its stake. A slashing leaves both as they were.
   - Bytes that none of these cover do not count as signed.
5. **The leader owes the unsigned bytes**, from its own allowance, its balance, and then as debt with no limit.
6. **Pay** is half of what signers' *balances* gave, counted at `least_price` and rounded down. The leader gets half of that, and all the drawn witnesses share the rest equally. A slashed gateway's part, and all else, is burnt.
7. **Debt** is burnt out of the gateway's balance in every block, and out of its stake when that is withdrawn. While it is over a 16th of the stake, the gateway is made to leave, as fast as the set can spare it.
   The stake itself is untouched until then, so a liar cannot spend what its victims are owed.

`most_price` is at most a 65,536th of `stake`. So it takes 4 GiB of unsigned bytes to make a gateway leave. That is a whole default backlog, in one leader's slots alone.

## Why the invariants hold

| | |
| --- | --- |
| Money is conserved | Each unit leaves a balance or a stake for another balance or the burnt total. Debt is not money. |
| An honest gateway pays only for what it brought | Nobody else can sign its total. A total names a fragment, so after a rewind or a sign-off it is void, and the bytes are signed for again in their new slot. A repeat changes nothing, and a closed bill takes none. After a crash it signs less, never more. |
| But for this bound | As leader it also pays for unsigned bytes: a margin for each gateway that lies or dies. If no copy of the totals reaches the ledger in 25 blocks, that is the slot. It also pays for what a signer brings beyond its credit, which is 8 GiB at least. |
| No coalition gains by its own traffic | A byte pays out at most half of the least that it costs, and only from money that was collected. Free bytes and debt pay out nothing. Unsigned bytes pay nothing, so witnesses cannot milk an honest leader. Pay ignores the price, so driving that up for others earns nothing. |
| No flood is free | Every byte beyond the allowances is somebody's payment or debt, and a stake backs the debt. The exceptions are below. |
| An empty balance stops nothing | No batch, vote, report or claim looks at a fee or needs a balance. |
| Changes of the set and of keys | Tabs go with the stake, so a new key brings no new allowance and sheds no debt. A registration stays while a bill of its slots is open. A replaced key spends only its own account. Its thief can run up debt, which is burnt. |
| Adoption | Slots have fees only from an epoch of version 7 whose terms say so. Until then batches, items and snapshots keep their bytes. Bills that are open outlast a vote that ends fees. |

`fees::random` runs each seed twice, with and without the liars' traffic to themselves, and compares what they own in the end. The tests catch four wrong variants: a total for any branch, pay by the real price, pay out of debt, and a leader that owes nothing.
The second got through at first, since the flood in those runs costs far more than it could win. It has a test of its own now.

### Where a flood is still cheap

- A liar that has itself slashed never pays its debt. It saves about an eighth of a stake, and loses half.
- A set that cannot spare a debtor keeps it, and its debt can pass its stake.
- Headers are not billed, so a leader can add empty fragments.
- A leader can let two gateways each sign for one transaction, and fill the difference with its own bytes. Those are paid for, by gateways that did bring as much.

## A second reader's attempts

Another model tried to steal with the first version of this page (5af4e4f2), by reading it.

| Attempt | Outcome |
| --- | --- |
| Flood through honest leaders, then get slashed | **It worked**: a slashed signer had no credit, so its bytes fell on them. Credit now outlasts a slashing. |
| Owe half a stake, then lie, and so pay for only one of the two | **It worked.** Credit fell to an eighth, and the debt stays. Rejected: taking it from the victims' pool. |
| Evict honest leaders by debt, or cut the power during a backlog | The top price fell 64 times, bills stay open three times as long, and totals go to disk. |
| Allowances by slots starve a gateway in a long slot, and a ceiling of 64 MiB is below 200,000 a second | Both go by time. The ledger needs no ceiling. |
| A margin of 256 KiB is one round trip of a busy gateway | It follows the rate, below. |
| Drain a funded gateway as its user, in the coalition's own slots | Possible wherever a gateway spends its balance on strangers, so it must not, below. Rejected: capping pay by the slot's real bytes. Distinct transactions drain just as well as repeats, and the cap would let a leader raise its pay with junk. |
| A leader frames a gateway as owing totals | Each leader goes by its own memory. |

## What remains

The gateways' half, in `saving` and `node`:

- A gateway signs its total for the leader a few times a second, stores it with its promises, and brings its last ones to the ledger itself. The leader stores and brings the others', and passes them to the next leader.
- The leader stops serving a gateway whose *saved* and unsigned bytes pass a **margin**: what it has signed for in the last second, and 256 KiB at least. The leader remembers what stays unsigned, and lets the allowance wear that off.
- A leader serves a gateway up to its allowance and its balance in a signed block, less what that leader has seen of it since. A gateway with debt gets only its allowance. An honest gateway counts its own open bills, and tells its users when it cannot pay.
- By default a gateway spends its balance only on what its admission service or a trusted address vouches for, or within a stated rate.
- An appeal counts against the appellant's allowance and margin, at the leader and at every forwarder. Otherwise an appellant that never signs makes a leader pay or lose its turn. Forwarders sign for none of it.
- Witnesses stop a slot at a rate that is a term, well above 300,000 transactions a second.

Then: delete `require_no_fees`; options for `rules adopt` and `genesis`; fees and funded gateways on new chains; the items `price` and `tab` in the formats, the OpenRPC document, the TypeScript client and the audit;
commands, metrics and an alert; the price for admission services; the leader's name in the feed; the manual; and the cost in processor time at the peak.

## Options

| Option | Verdict |
| --- | --- |
| Pay a share of the whole price | A coalition holds the load just above the target, and earns on everyone else's bytes. |
| Totals without a fragment | A leader signs two branches, and charges honest gateways for the junk in the one that settles. |
| Take fees out of the stake | A liar burns its stake first, and its victims get nothing. |
| Prepaid escrow with a delayed exit | A second kind of account and two more orders, for what debt against the stake does. |
| A price in each epoch or block | Five minutes late, or wrong when a backlog settles in one block. |
| An origin in each entry | Bytes on every transaction's way, and a leader could lie about it. |
