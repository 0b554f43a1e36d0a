# No replica started while an archive's folder hung

**Found by** a model that tested the ledger (N1.10). Release 0.5.0 did not have it.

**How it showed.** One of two archives was on a server that was away. `run` logged nothing and `doctor` never ended, so two restarts stopped the ledger.

**Cause.** Loading the configuration asked whether each path exists, to spare a `~` or a `$` that a node already used.

**Fix.** Only a path with such text is looked at, on a thread of its own, and silence for 3 s counts as present. A `$` that ends a name, as a
Windows share's may, is plain text: such an archive used to stop a start whenever it was unmounted. `config check`, `doctor`, `rejoin` and the
metrics touch no archive otherwise.

**Options that lost.** Never looking at an archive's path: `$HOME/x` would pass, or a folder in use would be refused.

**Tests.** `config::a_volume_that_is_away_or_hangs_…`, and the case `replicas-never-start-while-an-archive-folder-hangs`.
