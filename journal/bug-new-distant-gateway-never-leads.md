# A distant gateway without users declined every turn

**Found by** an independent test of the core in this round, its find 1, which a model ran.

## How it showed

Two gateways 150 ms from the rest led none of their 8 turns, and said that their lines were too slow (`cases/distant-gateway-without-users-never-leads`).

## Cause

A coming leader waited for its pings' echoes for the time that saving takes and 100 ms more. It learns that time only from its own users, and assumes 25 ms until then. A missing echo counted as a thin line.

## Fix

Before it finds the line thin, it waits until five witnesses have answered the empty ping and 100 ms more, or for 600 ms if they do not. Three of five are honest, which is enough to clear the line.

## Cost

A verdict of thin can take 600 ms for each of the two trials. A gateway without users whose round trips are over 600 ms still declines.

## Test

`distant_witnesses_make_no_line_look_thin_and_hide_no_thin_one` in `crates/protocol`, seen to fail on the old code. The case passes, with 7 of 7 turns led, and so does its control.
