# A restore undid a revocation

- **Found by** a model that tested [the fix for undone revocations](revocation-undone.md).
- **Symptom.** `revoked.txt` had lost a line, and the master still refused that admin. After `cluster restore` it accepted the admin.
- **Cause.** The only record was in the old data directory.
- **Fix.** A backup has the revoked serial numbers, and the restore stores them before it publishes the log. An empty master [gets them from the others](missed-master-accepts-revoked.md).
- **Rejected.** Reporting each line that `revoked.txt` lacks as a problem. Every master that has only copied a revocation would be `degraded`.
- **Remains.** A revocation after the backup is only in `revoked.txt`. The master logs a warning if that file lacks one.
- **Test.** `SharedRevocationTest.restoreKeepsARevocationThatTheFileNoLongerLists`.
