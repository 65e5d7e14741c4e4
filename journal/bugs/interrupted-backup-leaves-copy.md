# An interrupted backup left a hidden partial copy

- **Found by** a model that tested the operator's tools.
- **Symptom.** Each `cluster backup` that got SIGTERM or SIGINT left a hidden file with VM names, which nothing removed.
- **Cause.** The temporary file was deleted in a `finally` block, which does not run when a signal ends the JVM.
- **Fix.** The JVM deletes it at its exit. The writer holds it locked, and each backup deletes the unlocked ones in its directory, which covers a kill and a power loss.
- **Test.** `BackupTest.backupDeletesThePartialFilesOfKilledCommandsOnly`.
- **Cost.** The directory of a backup needs POSIX locks, besides hard links.
