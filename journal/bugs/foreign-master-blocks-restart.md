# An excluded master with another cluster's disk blocked the restarts of the others

- **Found by** a model that read [the rules for replaced masters](../replaced-masters.md).
- **Symptom.** While that master answered probes and could send none, neither of the two members could restart.
- **Cause.** The excluded master may object to a start by naming other addresses or directories, and those of its own cluster counted.
- **Fix.** A reply with another cluster id is no objection.
- **Test.** `ClusterIdentityTest.excludedMasterOfAnotherClusterBlocksNoRestart`.
