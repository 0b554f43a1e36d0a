# The live page

## No build step, and no verification

`cargo install` has to produce the page, so it cannot need npm. Committing a bundle of the TypeScript client would have let the
page verify, but the page comes from the very node that it would be checking, so that proves nothing. It is plain ES modules, included
with `include_str!`, and says that it shows the node's own word. JSDoc types keep it under the same strict checker as the client.

## Text from strangers

Payloads, and pasted preconfirmations, are chosen by anyone. There are three layers: strings only become text nodes; the linter
forbids `innerHTML`; and the response's policy requires Trusted Types and allows no other origin. Markup is not the only trick. A
right-to-left override makes `pay 001` read as `pay 100`, so invisible characters are spelt out. The browser test sends each kind,
and 128 KiB without a space, which must not widen a phone's page.

## What latency a node can show

A page could measure latency by sending its own transactions, but looking at a node should not write to the log. So a gateway's page
takes quantiles from the differences between two readings of its stage histograms. A follower has no such figure. What any node can
show, from its three lengths alone, is the age of the oldest entry that is not final or not settled.

The first version stacked the means of three stages. The protocol's stages were renamed the same hour, the plot went blank, and the
browser test caught it, because it waits for a number in the legend. Quantiles also show a takeover, which a mean blurs.

Takeovers were first marked when a status had a takeover above the previous status's slot. A run on a starved machine showed one
missing: a node that is behind reports the new slot before it has the event. The page now compares the events themselves.

## A strip of slots

A grid of gateways against slots reads well with 8 gateways and not with 64. One card for each slot, with its eight names, is the
same size for any set.

## History

Samples are kept in the browser, so the plots start empty. A ring of samples in the node would fill them at once, for the price of
another method and a timer in every one of 2,000 followers. Prometheus already keeps the history.
