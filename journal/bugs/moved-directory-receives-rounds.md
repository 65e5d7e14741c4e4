# A run wrote to a directory that it no longer owned

- **Found by** a model that tested the clients.
- **Symptom.** After its directory was renamed or removed, a run committed into the next run at that path. The search thread of an interrupted `Run.solve` wrote after `close()`.
- **Cause.** The lock belongs to a file, and every write used a path. Nothing connected a write with the lock.
- **Fix.** Every write passes `DirectoryLock.runWrite`, which checks that the lock is open and that the path still names its file. `close()` waits for the writes in progress.
- **Rejected.** Acquiring a new epoch on an interrupt. A search thread that has only just started acquires a later one.
- **Tests.** `DirectoryOwnershipTest.aRunWhoseDirectoryIsMovedLeavesTheNextRunAtThatPathAlone` and `aThreadThatOutlivesItsRunChangesNoFile`.
- **Cost.** One `stat` for each access to the log. A run whose `.lock` is deleted ends with an error, and can be resumed.
