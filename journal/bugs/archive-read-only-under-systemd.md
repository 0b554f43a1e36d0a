# A folder archive was read-only under the shipped unit

**Found by** the tester `archive`, a model.

**How it showed.** With the unit's mounts emulated, an archive at the manual's path took no file.

**Cause.** `ProtectSystem=strict`, with no `ReadWritePaths` for it.

**Fix.** The unit allows writes beneath `/mnt` and `/srv`. The manual says how to add another place, and that all replicas need one user id. `doctor` names the setting.

**Cost.** Any node may write there, wherever its user may. Operators have to install the new unit.

**Test.** `the_systemd_unit_lets_a_replica_write_to_the_manuals_folder` fails without the fix. Like the case, `folder-archive-is-read-only-under-the-shipped-systemd-unit`, it reads the unit. Nothing ran it under systemd.
