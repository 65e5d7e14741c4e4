# `status DIR` said `running` for a stopped run while `DIR` was locked

- **Found by** a model that checked histories of clients' requests.
- **Symptom.** After an acknowledged `cancel`, or during a `fetch` of a finished run, `status RUN_ID` gave the stop and a later `status DIR` gave `running`.
- **Cause.** `StatusCommand` discarded the cluster's response for a locked directory, and took the lock for the state.
- **Fix.** The cluster's response decides the state. The lock only selects `next_command`.
- **Test.** `ClusterClaimTest.aLockedDirectoryHasTheStateOfItsCluster`.
- **Cost.** The state can be `finished` before the attached command has written `result.json`. `next_command` is `status` until it has.
