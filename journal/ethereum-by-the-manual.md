# From a deposit to a withdrawal, by the manual

A model that had built none of it followed [Withdrawals](../docs/using/withdrawals.md) and [Ethereum](../docs/using/ethereum.md) on the programs of 97d5cb50. It had read the adapter's code while that was built, so it was less new than a user. Its scripts used only what the pages say.

## The example exchange

It deposited 500,000 and withdrew 200,000 through the ledger's queue, which was payable within 45 s. The balance against the state root was 300,000. It then traded, and withdrew 1,000 by an ordinary transaction. A second try with the first proof got "has been paid already".

## Ethereum

Viem 2.58 and ethers 6.18 came from npm, and had no settings. Each did this on `tidewater-evm devnet --unfunded`, after a deposit that took 9 s to arrive. The machine's load was over 300, so times are no measurements.

| Step | Viem | Ethers |
| --- | --- | --- |
| Deploy a token and a constant-product pool, from solc 0.8.39 | Worked | Worked |
| Five buys, and six approvals with the call that needs each, back to back | Worked | Worked |
| Hear the ten swaps, over WebSocket and by polling | 10 and 10 | 10 and 10 |
| Hear heads, and wait for two confirmations | Worked | Worked |
| A swap that must revert | Gave its reason | Gave its reason |
| Withdraw, and see the sum on the ledger | 200,000 | 100,000 |

Ethers' `receipt.getBlock()` failed, as the page says.

## What was in the way

Nothing in the programs. The pages lacked these, and now have them:

- `tidewater balance` needs `--node` and a key, unlike the commands before it.
- The withdrawal's example used two functions that it did not import.
- Nothing said which key has money to deposit, that the deposit must arrive first, or how long a withdrawal takes.

Asking for a proof too early gives `not a withdrawal's proof: "withdrawal 0 is not payable yet": expected value at line 1 column 1`. That is clumsy, but it names the cause.
