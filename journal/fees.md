# Fees

One address with no money put 5 MB/s into everybody's log through one lax gateway, and operators earned nothing. So the ledger charges gateways for bytes, and leaves it to them and to engines to charge users.
No transaction, header or vote changes, and nothing waits for a fee.

## Terms and state

```
Fees  { free_bytes, target_bytes, least_price, most_price }       in `Money`, as in withdrawals.md; prices are for a MiB
Total { gateway, fragment: FragmentId, bytes }                    signed as tagged("total", Total), for the purpose `ledger` and this chain
Bill  { slot, leader, witnesses, price, bytes, its fragments' hashes, each gateway's highest total, closes_height }
Tab   { gateway, brought_bytes, paid, earned, debt, allowance used }     one for each stake, under the state root
```

A total says: "of this slot's entries up to this fragment, I brought so many bytes." A gateway's balance is the account of its node's key.

1. **A bill opens** when the inbox takes the first fragment of a slot whose own terms have `Fees`. It counts the bytes of the entries.
2. **The price follows from the log alone.** It starts at `least_price`. Each billed slot moves it by `(bytes - target_bytes) / target_bytes`, at most 1, times a 32nd, within the two prices. So a gateway knows it before the slot, also while the ledger is down.
3. **Anyone may bring totals.** One counts if its signer is in the slot's set, its bill is open, and **the inbox has that very fragment**. The highest of each gateway stays.
4. **A bill closes** 8 blocks after the first block whose tip is past its slot, in the order of slots. For each total, in the order of ids:
   - The allowance covers what it can. Each stake has `free_bytes` for every six slots, by `slot / 6`.
   - The rest costs the bill's price. It comes from the signer's balance, and then becomes its **debt**, while that is below half its stake. A slashed signer has no such credit.
   - Bytes that neither covers do not count as signed.
5. **The leader owes the unsigned bytes**, from its own allowance, its balance, and then as debt with no limit.
6. **Pay** is half of what signers' *balances* gave, counted at `least_price`. The leader gets half of that, and all the drawn witnesses share the rest equally. A slashed gateway's part, and all else, is burnt.
7. **Debt** is burnt out of the gateway's balance in every block, and out of its stake when that is withdrawn. While it is over a quarter of the stake, the gateway is made to leave, as fast as the set can spare it.
   The stake itself is untouched until then, so a liar cannot spend what its victims are owed. A slashing ends the debt, since it burns half the stake.

`most_price` is at most a 1,024th of `stake`. A slot of 64 MiB, the ceiling below, then costs a 16th of a stake at most.

## The gateways' half

- A gateway signs its total for the leader a few times a second, and brings its last ones to the ledger itself. The leader brings the others', and passes them to the next leader in case it dies.
- The leader stops serving a gateway that is a **margin** of 256 KiB behind. What it leaves unsigned counts against that margin with later leaders too.
- In one slot a leader takes from a gateway its allowance, and what a 128th of its balance buys, by a signed block. A balance counts up to half the stake less the debt. So emptying the account with bills in flight only makes debt.
- An appeal counts against the appellant's allowance and margin, and forwarders sign for none of it. An honest gateway keeps one transaction's room for appeals.
- Honest leaders and witnesses stop a slot at 64 MiB, which is above what any line here carries.

## Why the invariants hold

| | |
| --- | --- |
| Money is conserved | Each unit leaves a balance or a stake for another balance or the burnt total. Debt is not money. |
| An honest gateway pays only for what it brought | Nobody else can sign its total. A total names a fragment, so after a rewind or a sign-off it is void, and the bytes are signed for again in their new slot. A repeat changes nothing, and a closed bill takes none. After a crash it signs less, never more. |
| But for this bound | As leader it also pays for unsigned bytes: a margin for each gateway that lies or dies. If no copy of the totals reaches the ledger in 8 blocks, or a signer has itself slashed or exhausts its credit, that is those bytes of that slot. |
| No coalition gains by its own traffic | A byte pays out at most half of the least that it costs, and only from money that was collected. Free bytes and debt pay out nothing. Unsigned bytes pay nothing, so witnesses cannot milk an honest leader. Pay ignores the price, so driving that up for others earns nothing. |
| No flood is free | Every byte beyond the allowances is somebody's payment or debt, and a stake backs the debt. A liar's flood is cheaper only beyond its whole stake, which a set that cannot spare it must bear. |
| An empty balance stops nothing | No batch, vote or claim looks at a fee. |
| Changes of the set and of keys | Tabs go with the stake, so a new key brings no new allowance and sheds no debt. A stake is locked for 10 blocks at least, so its bills close first. A replaced key spends only its own account. Its thief can run up debt, which is burnt. |
| Adoption | Slots have fees only from an epoch of version 7 whose terms say so. Until then batches, items and snapshots keep their bytes. Bills that are open outlast a vote that ends fees. |

## Options

| Option | Verdict |
| --- | --- |
| Pay a share of the whole price | A coalition holds the load just above the target, and earns on everyone else's bytes. |
| Totals without a fragment | A leader signs two branches, and charges honest gateways for the junk in the one that settles. |
| Take fees out of the stake | A liar burns its stake first, and its victims get nothing. |
| Prepaid escrow with a delayed exit | A second kind of account and two more orders, for what debt against the stake does. |
| A price in each epoch or block | Five minutes late, or wrong when a backlog settles in one block. |
| An origin in each entry | Bytes on every transaction's way, and a leader could lie about it. |
