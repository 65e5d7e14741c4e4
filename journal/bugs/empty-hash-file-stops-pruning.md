# An empty hash file stopped the pruning of snapshots

**Found by** a model that tested the masters on full disks.

**How it showed.** A disk had space for a snapshot, but not for its `.md5` file. After space was freed, the master's snapshots accumulated.

**Cause.** Ratis fails to list the snapshots if a hash file is empty. Only a start deleted such a file.

**Fix.** Each snapshot deletes it too. A start writes the newest one again, because Ratis would otherwise load an older snapshot, whose log is gone.

**Tests.** `LogFaultTest.runningMasterPrunesASnapshotWithAnEmptyHashFile` and `singleMasterLoadsItsNewestSnapshotIfOnlyAnOlderOneHasAHashFile`.
