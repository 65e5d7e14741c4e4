# Standalone hosts formed one cluster

- **Found by** a model that tested the input readers with spreadsheets.
- **Symptom.** VMs moved between the standalone hosts of a `Get-VMHost` export, or between hosts whose cluster was written as `Standalone`.
- **Cause.** `Parent` was read as the cluster, but is a folder for such a host. Nothing read `IsStandalone`.
- **Fix.** A host is a cluster of its own if `IsStandalone` is true, if its `Parent` is the default folder `host`, or if its cluster says that it has none.
- **Test.** `SheetMistakesTest.standaloneHostsOfPowerCliAreSeparateClusters` and `clusterNamedStandaloneJoinsNoHosts`.
- **Cost.** A real cluster with such a name needs `--literal-value`. Without `IsStandalone`, another folder cannot be told from a cluster.
