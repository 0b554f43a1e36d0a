# A stranger's burst of requests froze a gateway

**Found by** the independent test of the guards, which a model ran.

## How it showed

A fresh key sent 720,000 `Fetch` messages to each of three gateways. They answered nothing for 4 to 13 s, and the chain saved nothing
for 3 to 7 s (`testing/cases/overload/fetch-burst-freezes-gateways`).

## Cause

Three things multiplied. Each request got a refusal. Each refusal that was added to the session searched all that waited there. And a turn of the protocol
took all that had gathered during the last, up to 64 MiB, so a long turn made the next one longer.

## Fix

The search alone would have left a turn as long as a stranger likes, only linearly. So each step has a bound:

- The `strangers` lane serves its senders in turn, at 20,000 messages a second in all. Keys are free, so a share for each key would bound
  nothing. When the lane is full, the sender with most loses a message.
- Of one sender's `Fetch` messages in a batch, only the last is answered.
- Strangers' inputs wait apart in the pumps of the protocol and the relay. A turn takes whole batches until it has 64 inputs or 256 KiB, after all other inputs.
- Only a repair searches a session's blocks. At most 512 blocks wait for a peer without priority before small unrepaired messages are dropped, and 12,288 for a gateway.
- A caller sends at most 256 messages itself, and hands more to a worker.

## Cost

Under a flood from many keys, a follower's request waits for one message of each: 50 ms with 1,000 keys, by arithmetic. No format changed.
The receiving thread still decrypts and copies every message, so a flood that fills the line or that core still hurts.

## Tests

`a_burst_of_answers_to_a_stranger_leaves_few_blocks_waiting` in `crates/net` was seen to fail on the old transport.
`a_flood_of_strangers_makes_no_turn_long_and_keeps_no_other_input_out_or_waiting` in `crates/node/src/pump.rs` was seen to fail with strangers'
inputs offered like any other. The lane's pace and turns have tests in `lane.rs` and `queue.rs`.

The case passes with and without `--control`, and with three senders for each gateway. The longest gap was 0.1 s each time.
