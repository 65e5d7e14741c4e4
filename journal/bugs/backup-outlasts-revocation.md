# A running backup continued after its certificate was revoked

- **Found by** a model that read the code.
- **Symptom.** A client that had begun a backup could read the rest at any later time.
- **Cause.** A certificate is checked at the start of a call and for each message of the client, and a backup has only one.
- **Fix.** The master checks it before each record.
- **Test.** `SharedRevocationTest.runningBackupEndsAtTheRevocationOfItsCertificate`.
