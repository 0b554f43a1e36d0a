# Silent connections cut a replica off

**Found by** the independent test of the guards, which a model ran.

## How it showed

One address kept 3,000 connections to each replica and said nothing on them. Within 10 s one replica of three was cut off, and an operator's
order timed out (`testing/cases/overload/silent-connections-cut-off-replicas`).

## Cause

The accept loop waited for one of 1,024 places before it accepted, and a silent connection held its place for 3 s. Replicas and nodes waited in the
kernel's queue behind them for longer than their patience. The 8,192 places for clients had the same fault: whoever came first kept them.

## Fix

The replica accepts whoever comes. When places run out, the quietest connection of the address that holds most is closed. That rule is
the new crate `shares`, and [the docs](../../docs/reference/wire.md#room-on-the-port) list where it applies.

- Addresses from which a replica has finished its handshake, or a gateway has sent a fresh signed clock report, keep half of the places.
  A key in a hello earns nothing.
- A replica that forwards a client signs the client's address into the body of its hello, so forwarded clients do not count as one.
- Empty frames do not count as activity, and do not extend the idle time.

A cap for each address was the first idea, and was dropped before any code: 2,000 followers may share an address, and in the cases the
stranger can share one with the gateways. Refusing a newcomer from the address that holds most fails for the second reason too.

## Cost

A hello may have a body, which only a forwarding replica sends. A forwarded connection costs one signature and one check more.
With more honest clients than `max_clients`, they displace each other where the latest used to be refused. Each link's bytes pass a counter in
pieces of 64 KiB. The speed of posting and reading was not measured.

## Tests

In `crates/ledger/tests/ledger/crowd.rs`, each seen to fail on the old port: `silent_connections_keep_nobody_waiting`,
`idle_clients_make_way_and_displace_only_their_own`, `a_gateway_keeps_its_places_by_a_fresh_signature_and_not_by_its_name` and
`forwarded_clients_count_by_their_own_addresses`. The rule itself has tests on a paused clock in `crates/shares`.

The case passes with and without `--control`, and with three processes that keep 9,000 connections to each replica from three addresses.
