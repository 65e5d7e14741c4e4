# A `revoked.txt` that a master could not read revoked nothing, and the cluster was `healthy`

- **Found by** a model that tested the operator's tools.
- **Symptom.** Root copied the file to a master that ran as another user. The certificate kept working, and the master's next start failed.
- **Cause.** The authority wrote the file with the mode 600. A failed reload was logged once without its cause, never repeated, and in no status.
- **Fix.** `revoked.txt` and `authority.pem` get the mode 644. A failed reload is repeated every second, and is the master's `problem` until it succeeds. Revocations are loaded even if the identity is invalid.
- **Test.** `CredentialChangeTest.everyUserCanReadACopyOfAPublicFile`, `failedReloadIsRepeatedWithoutAChangeOfTheFiles`, `invalidIdentityDelaysNoRevocation`, `AccessTest.failedReloadIsAProblemOfTheMaster`.
