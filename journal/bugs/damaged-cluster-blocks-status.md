# One cluster's damaged directory hid the status of all

- **Found by** a model that tested commands on several clusters.
- **Symptom.** `status DIR` printed no cluster, and exited with 2 if a `run.pb` was missing.
- **Cause.** It threw the first failure.
- **Fix.** That cluster is shown as `failed`, and the command exits with 1. `delete DIR` still deletes nothing, as for any run that it cannot identify: a `fetch` of the repaired directory needs all runs.
- **Test.** `FleetFailureTest.aMissingRunFileHidesNoOtherClusterFromTheStatus`.
