# TypeScript's `query` gives an item twice across pages

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** Paging through 5,008 accounts gave 5,009, whose balances exceeded the total.

**Cause.** A page kept the item whose key it gave as `more`. Rust left it out.

**Fix.** TypeScript does too.

**Test.** `the pages of a query have each item once` failed before the fix. The case `typescript-query-gives-an-account-twice-across-pages` came out right.
