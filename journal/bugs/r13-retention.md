# R13: held entries need the ledger, and the disk holds more than `retain_bytes`

**Found by** reading, which a model did, with one observation: 157 MB in use for a `retain_bytes` of 30 MB. Both parts were then shown in tests, and neither on real processes.

**Held entries.** A page or a look-up of a settled entry always asked for its block's evidence. That takes the hashes of all the block's fragments, so once the first were pruned
or skipped, the node went to the ledger for entries that it held, and failed if the ledger was down. A read at the saved or final level falls back on a checkpoint, and so does a look-up
that the ledger does not answer. A read at the settled level still needs the ledger for that one block.

**Disk use.** Retention counts the bytes of a segment's records. A segment that reuses `spare` kept that file's size, and passed it on when it was pruned in turn. So small segments
sat in files of up to `segment_bytes` for ever. A finished segment is cut to its length when it is indexed. Whether that explains all of the 157 MB is not known: the last 33 slots
and unsettled data are kept too.

**Cost.** A reused file has to grow more often, which takes syncs of metadata, as every new file does. Not measured.

## Tests

Each was seen to fail without its fix.

- `held_entries_are_served_without_the_ledger_though_their_block_is_not_all_held`
- `a_reused_file_shrinks_to_its_segment`
