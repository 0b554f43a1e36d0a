# One address could keep new followers from a node

**Found by** the project's own work on [the relay](../relay.md) and [strangers](../strangers.md), by a model, which left it open.

## How it showed

Hellos from one address used up the 300 handshakes a second that strangers share. With fresh keys that address could also keep all 1,024 places in the transport.

## Cause

Both were given to whoever came first.

## Fix

When the shared handshakes are used up, 50 more a second go to addresses that have had none of those for 2 s. When the places are full, a newcomer displaces a stranger
of an address that has twice as many as its own would. The search is skipped for 100 ms after one in vain, but not for a newcomer that the last count favours:
else the flooding address would always be the one that gets to search. Strangers' messages have [a rate](31-fetch-burst-freezes-gateways.md) too.

## Forged addresses

A hello's address is not proved, so forged ones still used up both allowances. A hello that finds none left gets a cookie, as those in a gateway's name did already. One that carries its cookie is checked on the
receiving thread, and passes the strangers' queue, which a flood fills too. Such hellos have 50 handshakes a second for addresses that have had none for 100 ms, and 50 for those that have had none for a minute.
Diallers already understood cookies, so no format changes. It costs up to 30 ms more of handshakes a second, by arithmetic, and a reply of 21 bytes to each refused hello.

`hellos_from_forged_addresses_and_from_many_true_ones_cost_a_newcomer_one_round_trip` was seen to fail on the old code. It was not tried on real processes.

## The relay's places

A child only claims that it feeds others, and that claim put out every follower that had no children yet. So keys at one address could hold all of a gateway's places. Among children that relay,
an address with two places more than the newcomer's gives one up, and no claim wins it back. A follower could also name nobody above itself, so that its children never looked for a higher place. They count it themselves.

`many_keys_at_one_address_keep_only_one_of_a_gateways_places_from_others` and `a_follower_cannot_pass_for_a_gateway_by_naming_nobody_above_it` in `crates/relay` were seen to fail on the old code.

## Thousands of true addresses

Those allowances remember only who was served, so 3,000 addresses in turn always had a claim. A last 50 handshakes a second go to addresses that are not among the last 100,000 to ask for them. That costs up to 15 ms
a second and about 5 MB, and only under a flood. `hellos_from_thousands_of_true_addresses_cost_a_newcomer_one_round_trip` failed before.

## Left open

A flood that keeps bringing 50 new true addresses a second still delays new followers, since nothing tells those from a newcomer. `hellos_from_ever_new_true_addresses_cost_a_newcomer_one_round_trip` is expected to fail. So does one that fills the line.

A gateway has one to three places in a stripe, so that many addresses can still take them and forward nothing. The other followers then fetch.
`keys_at_many_addresses_that_forward_nothing_leave_a_place_to_others` is expected to fail.

A gateway cannot tell who is right. In one run its children forward, and others, who lie, say that they get nothing. In another its children forward nothing, and the others say the same in truth. It receives the same messages in both,
and its places are bounded. So a rule that frees a place in the second run hands it to the liars in the first. Drawing places by a hash of the address would give liars only their share of all addresses. But whoever has many could then
put sound feeders out at will, which nobody can today, so it was not built. Followers would need a stake, or an operator's list.

## Cost and tests of the first fix

At most 15 ms more of handshakes a second, by arithmetic. `an_address_that_holds_all_places_makes_way_for_another` and `an_address_that_uses_up_all_handshakes_delays_no_other` in
`crates/net` were seen to fail on the old code.
