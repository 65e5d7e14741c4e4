# Replaced snapshots stayed on the disk

- **Found by** a model that read the store's code.
- **Symptom.** After a crash at the end of a snapshot's installation, the directory `sm.tmp*` with the earlier snapshots was never deleted.
- **Cause.** Ratis tries to delete it only once.
- **Fix.** A master deletes it after it has loaded its log, when the name of the new snapshot is durable. A failed deletion is repeated at the next load.
- **Test.** `SnapshotFaultTest.replacedSnapshotsAreDeletedAfterACrashAtTheEndOfAnInstallation`.
- **Cost.** None.
