# The `resume` of an optimal result did not store a new `--cluster`

- **Found by** a model that moved a master to another address.
- **Symptom.** After `resume --cluster NEW`, a plain `fetch` still called the old address and failed.
- **Cause.** An address is stored once its cluster has reported the run, and an optimal result needed no call.
- **Fix.** Other addresses or credentials are a reason for that call.
- **Test.** `ClusterMaxGapTest.theResumeOfAnOptimalResultStoresANewCluster`.
- **Cost.** Up to 4 s and a warning if that cluster is unreachable.
