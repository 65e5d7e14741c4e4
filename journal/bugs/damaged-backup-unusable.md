# One flipped bit made a whole backup file unusable

- **Found by** a model that tested the operator's tools.
- **Symptom.** `cluster restore --allow-incomplete` restored no run from a file with one flipped bit, even if that was in the final hash.
- **Cause.** The reader stopped at the first damage, and only one hash of the whole file covered the records of the runs. A directory was refused for a damaged `format`.
- **Fix.** Each record has a checksum, and the reader continues at the next valid record ([damaged-backups.md](../damaged-backups.md)). A damaged `format` is a gap.
- **Test.** `DamagedBackupTest`, `BackupTest.backupWithoutItsSummaryRestoresItsRuns`, `directoryWithoutItsFormatRestoresOnlyOnRequest`.
