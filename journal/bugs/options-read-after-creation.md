# A run read its `SolveOptions` after the caller had changed them

- **Found by** a model that tested the clients.
- **Symptom.** A run that was created during an outage got the limits that the caller had since set for its next run.
- **Cause.** `NewRun` kept the caller's object until the cluster responded.
- **Fix.** `RunSetup.createRun` copies it.
- **Test.** `ClusterResumeTest.optionsThatChangeAfterTheCreationOfARunDoNotChangeIt`.
- **Cost.** None.
