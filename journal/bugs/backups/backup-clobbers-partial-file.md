# An incomplete backup replaced any file named `FILE.partial`

**Found by** an independent tester (a model), working on backups.

**How it showed.** With edges out, `backup nightly` replaced the operator's own `nightly.partial`, with no `--overwrite`.

**Cause.** Only the first name was checked, and only before the backup began. `IsBackup` also took any archive that began with a `manifest.json` for a backup.

**Fix.** The final name is checked just before the rename. A partial backup replaces only an empty file or an earlier partial backup, even with `--overwrite`, which is about `FILE`.
Otherwise it goes to `FILE.partial-2` and so on, since refusing would throw away what was read during an outage. `IsBackup` reads the manifest's format.

**Tests.** `TestWhatABackupMayReplace`, `TestAFileThatTakesABackupsNameMeanwhileIsKept`.

**Cost.** An earlier partial backup is read to its end before it is replaced.
