# `resume` of several clusters gave each the first one's backend

- **Found by** a model that tested the clients.
- **Symptom.** After one cluster's run had been resumed with `--backend local`, a plain `resume` took all the others from their masters.
- **Cause.** `ResumeCommand` applied its options to the first run's backend, and set the result for all.
- **Fix.** `SolveOptions.setBackendSelector` applies them to each run's own.
- **Test.** `ClusterResumeTest.aResumeOfSeveralClustersKeepsTheBackendOfEach`.
- **Cost.** One more method in the API.
