# A full disk leaves an empty key that cannot be made again

**Found by** the tester `runbooks`, a model, on 0.4.0.

**How it showed.** `key new` failed on a full disk. Once there was room, it refused to overwrite the empty file.

**Cause.** The file was created under its own name, and then written. Only `join` worked round that.

**Fix.** Every key is written to a temporary file, which takes the name once it is synced, if that is still free. `join`'s detour is gone.
`Disk::replace` had the lesser form of the mistake, and left its temporary file on a full disk. It now removes it.

**Tests.** `typing::a_key_that_could_not_be_written_…`, whose command leaves an empty file with the program of 0.4.0, and `room::a_replacement_that_fails_…`,
which failed before the fix. The case `full-disk-leaves-an-empty-key-that-cannot-be-made-again` came out right.
