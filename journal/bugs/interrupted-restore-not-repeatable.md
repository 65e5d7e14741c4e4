# A restore that was interrupted in its last renames could not be repeated

- **Found by** a model that tested the operator's tools.
- **Symptom.** `cluster restore` called the directory not empty, and a master refused it for its missing log.
- **Cause.** Five entries are moved from the staging directory one by one, and those already moved counted as foreign files.
- **Fix.** A staging directory that has the log but not the packs shows an unfinished restore, whose entries are deleted first.
- **Test.** `BackupTest.restoreCanBeRepeatedAfterEachOfItsRenames`.
