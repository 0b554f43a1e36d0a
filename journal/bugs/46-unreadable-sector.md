# Bug 46: one unreadable sector fails every start

**Found by** the independent test of storage, which a model ran.

**How it showed.** The first sector of a follower's oldest index gave EIO. Every start ended with "the store's disk failed", and no file was named.
The same sector read as zeros cost only that index's range.

**Cause.** Recovery knew damage only as a wrong checksum. Any error of a read was fatal, in indexes, segments and `synced` alike.

**Fix.** The errors by which Linux reports damaged data (EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN) count as a wrong checksum in all three, and are logged with the file's name.
Other errors, such as a lack of descriptors or rights, still fail the start. Four things needed care:

- The reader reads up to 1 MiB ahead. After an error it reads again only what was asked for, so a bad sector does not take sound frames along.
- An unreadable tail is not taken for a torn write. It may have been synced, so the node treats its votes as unknown.
- A cut inside the bad block goes to the block's start if the file system refuses it. The first version missed that, until the test disk learnt to refuse it.
- If no segment's first frame can be read, the start fails as before. Otherwise a disk that is only out of reach would have its whole journal cut.

**Cost.** A read error that comes twice and then goes away, in the part read at start, cuts the journal as damage does.

## Tests

- `an_unreadable_sector_costs_what_a_garbled_one_does` puts a bad sector at the start and in the middle of every file in turn, and holds the result against the model. It was seen to fail without the fix.
- `a_journal_that_cannot_be_read_at_all_is_left_as_it_is` guards the last point, and passes on the old code too.

The case `no-start-with-unreadable-old-index` passes, with and without `--control`.
