# Waiting calls closed a gateway's JSON-RPC to all

**Found by** the independent test of the guards, which a model ran.

## How it showed

Nine addresses sent calls that wait 120 s, and hung up. For two minutes every call of every client was `rate_limited` (`testing/cases/overload/waiting-calls-shut-out-everyone`).

## Cause

The last quarter of `in_flight_bytes` was kept for anything under 16 KiB, and a waiting call counts 3 KiB. Nothing ever took room back from a client.

## Fix

Calls that wait, and a batch's calls other than submissions, stop at half of the limit, like unfinished requests. Whatever else a heavy client holds stops at five eighths.

Such steps only raise the number of addresses that it takes. A rule that gives each newcomer a part of what is free was considered, and fails too: holders never
give back, so what is free halves with each address. So once untrusted clients hold 11/16 of a total, those that hold most lose their connections. That covers
`in_flight`, `in_flight_bytes` and `buffer_bytes`. A client behind a proxy loses the proxy's connections that carry its requests.

[The calls of a client that has gone](e29-departed-clients-and-held-buffers.md) end too.

## Cost

Heavy untrusted clients together can use five eighths of a total, where they had all of it. In a real overload by many addresses the heaviest are cut off,
and have to ask for the outcomes of what they had in flight.

## Tests

`waiting_calls_leave_room_for_small_requests` and `when_many_addresses_fill_a_limit_those_that_hold_most_are_cut_off` in `crates/api/tests/api/hoarding.rs`, both seen to fail on the old code.

The case passes with and without `--control`, and with 27 addresses of 18 connections: 20 of 20 were saved each time.

## What the guards cost together

The machine was shared, at a load of 20 to 50 on 32 cores.

| Run | Before | After |
| --- | --- | --- |
| `scripts/crowd`, growth in its six trials | 109, 36, 113, 46, 178 and 3 MiB | 109, 35, 123, 46, 180 and 3 MiB |
| `simulate scenarios/hog.toml`, 8 gateways at 5,000 tx/s | p99 36.2 ms | the same |
| `run scenarios/lan.toml` at 10,000 tx/s, twice each | p99 11 and 24 ms, 121 and 114 MB | p99 16 and 55 ms, 124 and 125 MB |

The first row sets the release against a development build. The last row's waits rose from run to run with the machine's load, so they show nothing. Nothing was measured at peak.
