# A rejected `resume --cluster` was stored in the directory

- **Found by** a model that tested the clients.
- **Symptom.** After one `resume` with wrong addresses or credentials, every later command of the directory used them.
- **Cause.** `RunSetup.openRun` wrote the backend before any call.
- **Fix.** `ClusterSubmission` writes it once the cluster has the run.
- **Test.** `ClusterResumeTest.aResumeStoresOnlyAClusterThatHasItsRun`.
- **Cost.** If the new address is unreachable too, the option must be repeated.
