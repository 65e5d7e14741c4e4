# New VMs went to hosts of another datacenter

- **Found by** a model that tested the fixed input readers with exports.
- **Symptom.** A VM of East was placed in West if `--hosts` was a `next-hosts.csv`, or if another cluster had a host in East.
- **Cause.** `next-hosts.csv` kept a datacenter only as the qualifier of an ambiguous cluster name. The check compared all rows with all hosts.
- **Fix.** Each host's record keeps its sites, and `next-hosts.csv` repeats them. An added host gets those of its cluster. Rows are compared with the hosts of their own cluster.
- **Test.** `NextNightTest.siteOfListedAndAddedHostsSurvives` and `HostColumnsTest.siteOfNewVmsIsComparedWithinTheirCluster`.
- **Cost.** `instance.json` has an optional `sites` in each host record, and `next-hosts.csv` a column for each.
