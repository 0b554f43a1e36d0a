# Signed appeals

[Fees](fees.md) gave each forwarder a budget for each appellant, since nobody could make an appellant sign for its bytes. That caused two bugs:

1. [Censors that give way use the budget up](bugs/censors-use-up-their-victims-appeals.md), and the next censor keeps its turn.
2. [Two liars get honest forwarders barred](bugs/unsigned-appeals-bar-honest-forwarders.md), since a leader counts appealed bytes against whoever forwarded them.

## Why no budget can work

A forwarder sees the same in two cases: a censor gives way to an honest appellant, or a sound leader orders a liar's appeals. It must go on in the first, for ever.
If it also goes on in the second, a liar that sends each of 63 forwarders other transactions adds 4 MiB a second to the log. So the appellant has to pay, in a way that forwarder and leader can both check.

## The design

On a chain with fees, **an appeal is signed**, and the budget is gone. Appeals are heeded as they are without fees.

```
Total  { gateway, slot, covers: fragment(Hash) | appeal(Hash), bytes }
Pledge { a signed total that covers an appeal, the appeal's (id, size) pairs }     its bytes are their sum, and 8 KiB at least
```

1. The appellant signs a total for the appeal. A forwarder heeds no appeal without one, and sends the pledge in the batch that has the transaction.
2. The leader counts such a transaction against the appellant, and not against the forwarder. It does so only for as much as an honest forwarder heeds: 64 KiB a second and two of the largest transactions.
   Otherwise two liars could flood at the line's rate on the credit of one.
3. The leader brings the ledger enough of the pledges to cover those bytes.
4. The ledger adds up each gateway's distinct appeals in a slot. They are a guarantee: the appellant pays for them only as far as they exceed its ordinary total, **and** bytes of the slot are left unsigned. They earn nobody anything.

An honest appellant signs its ordinary total as before, so among honest gateways no pledge is ever charged. No message is added or moved: an appeal is 117 bytes longer, and so is its forward, with 36 more for each transaction.
Chains without fees keep their messages.

| Invariant | |
| --- | --- |
| Money is conserved | A pledge is charged as a total is, and all of it is burnt. |
| An honest gateway pays only for what it brought, but for the bound | One bound goes: leaders paid for 16 MiB of each liar's appeals, and then an allowance. One comes: an appellant may pay for its appeals in a slot that has unsigned bytes, which is at most 32 KiB a second. |
| No coalition gains by its own traffic | Pledged bytes pay out nothing. |
| No flood is free | Each distinct appeal is the liar's payment or debt, whichever forwarders it went to. |

### What is left

- A lying leader can delay everybody until they appeal, and put junk on their pledges: 64 KiB a slot from each gateway that has signed for less there. That is under two allowances for each liar.
- A liar's appeals beyond its credit fall on leaders, as its totals do. At 4 MiB a second that takes over half an hour at the top price, and it is made to leave after half of that.
- The ledger keeps 32 bytes for each pledge until the bill closes, and takes no more once they cover the bill. So a liar can make it hold a 256th of the last five minutes' log.
- A leader keeps 16,384 totals for the ledger, and drops pledges first. One liar makes about 1,000 in a slot.

## Options, on paper

| Option | Verdict |
| --- | --- |
| No budget, and nobody pays | The flood above is free. |
| A budget for each pair of appellant and leader | The same censor still uses it up, in four turns. A liar's burst grows to 1 GiB. |
| One appeal in each slot, whatever the budget | 63 of the largest transactions a slot for nothing, or a promise only for small ones. |
| The appellant shows forwarders its ordinary total, which refills the budget | One total satisfies 63 forwarders that carried different bytes, so an allowance buys 1 MiB a second. |
| A forward marks its appealed bytes, which get a margin of their own | It mends only the second bug. |
| Witnesses echo each appeal, so that all forwarders carry the same one | A hop more, 640 messages for each appeal, and a threshold that must bear three dead witnesses and two liars. |
| The leader shows forwarders the signed appeals of a liar, which they hold against it | No change to the ledger, but a lost or late proof bars honest forwarders again. |
| A signature for each transaction | Exact, but one liar makes a leader bring 35,000 a second to the ledger. |
| The pledge in a message of its own | If it is lost or late, the forwarder is charged, and liars add that up. |

The aim was a design with less code than the budget. None was found that keeps both the promise and the invariants.
