# `submit()` and then `solve()` overwrote `run.pb` after an outage

- **Found by** a model that followed up suspected defects.
- **Symptom.** A run that was created during an outage failed with "already exists with other input". Its directory no longer resumed, fetched or verified.
- **Cause.** Each call created its own `ClusterSubmission`, which configured the run for the worker count of that moment.
- **Fix.** `RunLauncher` keeps one submission for all calls.
- **Test.** `ResultRetentionTest.aRunThatWasCreatedDuringAnOutageIsConfiguredOnce`.
- **Cost.** None.
