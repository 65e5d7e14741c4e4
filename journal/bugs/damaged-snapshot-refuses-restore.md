# `--allow-incomplete` refused a directory with a damaged snapshot

- **Found by** a model that tested the operator's tools.
- **Symptom.** A single master with one flipped bit in its snapshot neither started nor could be restored, so all its runs were out of reach.
- **Cause.** The restore read only the newest snapshot.
- **Fix.** `StoredCatalog` starts from the newest intact snapshot, or from none. If the log lacks the entries that follow it, the result has that snapshot's runs as they were, and the runs that the remaining log has created.
- **Rejected.** Applying the remaining entries to the earlier runs. A run would be closed as optimal without its last rounds.
- **Test.** `BackupTest.damagedSnapshotCostsNothingWhileTheLogHasItsEntries` and `damagedSnapshotCostsOnlyTheEntriesThatNoOtherFileHas`.
