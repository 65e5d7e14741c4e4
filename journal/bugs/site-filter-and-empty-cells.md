# A filter on a site selected the wrong hosts

- **Found by** a model that read the hosts reader.
- **Symptom.** `--include Location=Tokyo` dropped `Tokyo Rack 2`, and a host with an empty cell that ran Tokyo's VMs. `--exclude Location=Osaka` kept an idle host of an unknown site.
  With `--column cluster=Zone`, a host with an empty zone was refused on the night after its last VM left.
- **Cause.** The filter compared whole cells, and took an empty one for another site.
- **Fix.** `HostSiteFilter` also compares the location without its rack, and takes an empty site from the host's VMs or its cluster. If neither decides, `--include` drops the host,
  which is safe, and `--exclude` refuses it. An empty mapped cluster of `next-hosts.csv` is that of its column `cluster`.
- **Test.** `HostSheetsTest.filterOnALocationSelectsHostsWithARackOrAnEmptyCell`, `hostThatMayBeInAnExcludedLocationIsRefused`, `NextNightTest.hostWithAnEmptyMappedClusterKeepsThatOfItsVms`.
- **Cost.** `verify --input` reports a difference for an earlier run that lost such a host.
