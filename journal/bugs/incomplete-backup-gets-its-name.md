# An incomplete backup got its final name

- **Found by** a model that injected a read error into a single master.
- **Symptom.** The command failed, but left a file that a script which keeps the newest backups took for a good one.
- **Cause.** The gaps were looked at only after the file had its name.
- **Fix.** A backup with gaps is named `FILE.incomplete`. It is not discarded, since after real damage it is the only way to save the other runs of a running master.
- **Test.** `BackupTest.incompleteBackupRestoresItsIntactRoundsOnlyOnRequest`.
