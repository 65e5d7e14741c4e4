# VMs moved into another cluster or onto a standalone host

- **Found by** two models, which tested the input readers and the plans.
- **Symptom.** A `prod` VM moved to a host whose only row, a stopped VM, was in `dr`. A host with an empty cluster cell received VMs or was powered off. Both exited with 0.
- **Cause.** Stopped rows and agents were removed before `Clusters` read the memberships, and with one known cluster every host without a membership joined it.
  `Clusters.qualifyNames` did not see the datacenters of removed rows either, so two clusters of one name merged.
- **Fix.** `UnplannedRules` reads the location of every row on a planned host, and `Clusters` uses them all. A host joins the only cluster by default only if no cell
  leaves its cluster empty beside filled ones. Unused columns such as `Site` are checked in the removed rows too.
- **Test.** `ClusterMembershipTest`.
- **Cost.** A standalone host in a `cluster` column of `--hosts` needs a value, such as its own name.
