# A shorter `revoked.txt` made revoked certificates valid again

- **Found by** a model that tested the operator's tools.
- **Symptom.** While one authority replaced another, copying the new one's `revoked.txt`, as the manual said, let a revoked admin download a backup. So did deleting the file, which a group-writable directory allows to every member.
- **Cause.** A process took each version of the file for the whole truth, and a missing file for an empty list. Each authority has a list of its own.
- **Fix.** `RevocationHistory` only adds serial numbers, and stores them: a master in its data directory, since its credentials are read-only under systemd, and other processes beside their credentials. `credentials revoke` advises appending, which also serves a process that is down. Refusing group-writable directories was rejected, because existing ones must keep working.
- **Test.** `CredentialChangeTest.revocationOutlastsItsFileAndTheProcess`, `revocationThatARestartWouldUndoIsAProblemUntilItIsStored`.
- **Cost.** A revocation cannot be taken back. One empty file for each.
