# Kept answers left no room for promises

**Found by** the independent test of the guards, which a model ran.

## How it showed

Nine addresses sent batches with one call that waits. The gateway then saved everybody's transactions and answered `unknown` (`testing/cases/overload/held-answers-leave-everyone-unknown`).

## Cause

A batch keeps its finished answers until its last call ends. Each was small, so together they took the last quarter of `buffer_bytes`. A promise that found no room was dropped.

## Fix

An answer that has to wait for another call of its batch counts like an unfinished request, and stops at half of the limit. A promise that finds no room in the
buffers keeps its call's share of `in_flight_bytes` until it is written, so it is never withheld. [The rules for heavy clients](34-waiting-calls-shut-out-everyone.md) apply too.

## Cost

A promise with many signatures can be a few KiB larger than the share that it keeps.

## Test

`answers_that_a_batch_keeps_leave_room_for_promises` in `crates/api/tests/api/hoarding.rs`. Its first form passed on the old code: its batches were so large that they were
refused before the buffers were full. With batches under 8 KiB it was seen to fail there.

The case passes with and without `--control`, and with 27 addresses of 42 connections: 24 of 24 got a promise each time.

That form no longer proved that the node was full. It now waits until the buffers stand at their half, and sees one more kept answer refused, before it sends the small requests. I saw it fail with kept answers counted like any other.
