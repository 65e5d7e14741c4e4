# A refused `resume` of several clusters stored its options in some of them

- **Found by** a model that checked records of requests.
- **Symptom.** `resume DIR --cluster ... --max-gap 50` exited with 2 because of one cluster. The others kept the new limit, so the next `fetch` exited with 0 instead of 1.
- **Cause.** All runs are opened at once, and each stores the options.
- **Fix.** If one does not open, the others get their former `run.pb` back before they are unlocked.
- **Test.** `FleetRunTest.aRefusedResumeChangesTheSettingsOfNoCluster`.
- **Cost.** One more read of each `run.pb`.
