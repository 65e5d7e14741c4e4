# Errors during a load cost data that was intact

Found by a model that tested disk faults: the first row under injected write errors, and the others by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Two masters renamed their intact logs to `raft-damaged-*` | A failed read, write or `fsync` during a load counted as damage | Like a file that cannot be opened, it counts only once loads have failed for 60 s |
| A single master without its directory `raft/*/current` deleted its snapshots | Ratis formats such a storage | A load fails first if there is a snapshot, but no `raft-meta` |
| After a transient read error at its start, a single master reported runs as lost until a restart. The manual advises to delete such runs | It listed each segment once | Each retry of the lost packs reads the unreadable segments again |

## Tests

`LogFaultTest.systemErrorDuringALoadDiscardsNoLog` and `singleMasterKeepsItsSnapshotsIfTheDirectoryOfItsLogIsMissing`, and `DiskFaultTest.singleMasterReadsASegmentAgainAfterATransientError`.

## Cost

A master that starts with an unreadable sector in its log restores that log 60 s later.
