# One address could keep new followers from a node

**Found by** the project's own work on [the relay](relay.md) and [strangers](strangers.md), by a model, which left it open.

## How it showed

Hellos from one address used up the 300 handshakes a second that strangers share. With fresh keys that address could also keep all 1,024 places in the transport.

## Cause

Both were given to whoever came first.

## Fix

When the shared handshakes are used up, 50 more a second go to addresses that have had none of those for 2 s. When the places are full, a newcomer displaces a stranger
of an address that has twice as many as its own would. The search is skipped for 100 ms after one in vain, but not for a newcomer that the last count favours:
else the flooding address would always be the one that gets to search. Strangers' messages have [a rate](bug-31-fetch-burst-freezes-gateways.md) too.

## Left open

A hello's address is not proved, so a flood with forged addresses still delays new followers. Cookies for strangers would end that, and were not tried.
Many keys can still take the places below the gateways in the relay's trees, and forward nothing.

## Cost and tests

At most 15 ms more of handshakes a second, by arithmetic. `an_address_that_holds_all_places_makes_way_for_another` and `an_address_that_uses_up_all_handshakes_delays_no_other` in
`crates/net` were seen to fail on the old code.
