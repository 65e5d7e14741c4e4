# A foreign run in a cluster's directory joined executable totals

- **Found by** a model that tested commands on several clusters.
- **Symptom.** After a directory was restored with the wrong run id, `resume DIR` exited with 0. VMs were missing, or occupied hosts were powered off.
- **Cause.** Only `verify` compared the runs with the index and with each other.
- **Fix.** The same check precedes all totals. The command exits with 1.
- **Test.** `FleetFailureTest.theRunOfAnotherClusterJoinsNoTotals`.
- **Cost.** The error follows the searches.
