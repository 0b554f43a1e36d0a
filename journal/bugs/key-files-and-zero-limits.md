# Key files open to their group, and limits of zero

**Found by** the independent test of the operator's tools, among what it saw once, which a model ran.

## How it showed

Key files of mode 0640 and 0660 were accepted, and one that began with a byte order mark was "not a key file". `config check` passed 0 for
`public_read_bytes_per_s` and the `client_` limits, which shut clients out.

## Cause

The mask on the mode covered only the last digit. The key's reader did not skip the mark, as those of settings and genesis files do. The list of
limits that must be positive had only the API's four totals.

## Fix

The group's bits count, the mark is skipped, and every number under `api.limits` must be at least 1.

## Cost

A key file that its group can read or write needs `chmod 600` before the upgrade, and a limit of 0 must be raised.

## Tests

`a_key_file_may_have_a_byte_order_mark_but_no_access_for_its_group` in `crates/client/src/keys.rs`, and `no_limit_of_the_api_may_be_zero` in
`crates/node/src/config.rs`, which takes the limits from the printed defaults and so covers later ones. These two were not run on the old code. The
released program was given the same inputs instead, and behaved as reported.
