# A restore from a damaged backup lost the revocations

- **Found by** a model that read [the fix for restores](restore-undoes-revocation.md). Another flipped one bit, and a revoked certificate listed the runs ([script](../scripts/damaged_backup_revocations.py.txt)).
- **Symptom.** A truncated file restored its runs with `--allow-incomplete`, and no revocation. No warning named them. An unreadable `revocations/` in a directory was skipped too.
- **Cause.** Only the last record had them.
- **Fix.** The first record has them too. If both are lost, or the directory is unreadable, that is a gap with its remedy. No backup can have a later revocation, so `cluster restore` and the manual name the step that adds those.
- **Test.** `SharedRevocationTest.restoreKeepsARevocationThatTheFileNoLongerLists` and `BackupTest.restoreReportsRevocationsThatItCannotRead`.
