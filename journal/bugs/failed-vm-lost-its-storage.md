# A failed VM counted as a finished job

- **Found by** a model that tested the readers with inventories of several platforms.
- **Symptom.** The disk of a VM in the state `Failed` was free, so its host got 1,300 of 1,000 with exit status 0.
- **Cause.** The word was read as the phase of a pod in every table.
- **Fix.** A failed row is a stopped VM, unless no row is off and another state or a header shows pods or jobs.
- **Test.** `FailureStateTest.failedVmKeepsItsStorageUnlikeAFailedJob`.
- **Cost.** A failed pod in a table without such a sign gets `relocate` instead of `stop`.
