# Quadratic and repeated work after the cutoff

**Found by** a model that tested the largest inputs, and by the model that then profiled them.

**How it showed.** 20,000 VMs with current hosts in one anti-affinity group had their result after 160 s of a 25 s deadline, on 3 cores of a busy machine.
They now have it in time. With 50 resources and 100 groups per VM, a third of the output's time was repeated work.

| Cause | Fix |
|---|---|
| The analysis of host failures tested every host against the groups of every VM | The hosts of a VM's groups are excluded as a bitset, and the resource that rejected the last host is tested first. The candidates and their order are the same |
| `next-hosts.csv` searched all hosts for the smallest, for each added host | It searches once |
| The selection of plans under limits on the totals copied a list of all earlier clusters for each combination | A combination refers to its predecessor |
| The replay compared each moving VM with every VM of its target, and derived the limits of each resource for each move | It keeps the groups and limits of each target |
| The counting bound on moves was derived five times | It is cached by workload |
| The reader parsed all groups twice, for rows that are not placed, even if there were none | It does so only if there are some |

**Tests.** `HostFailuresTest.theHostsOfALargeGroupAreExcludedWithoutAVisitToEach` and `SitePlansTest.aCombinationCopiesNoHostCountsOfEarlierClusters` bound the
allocated bytes, which do not depend on the machine's load. The other changes keep every result, and were measured with a profiler.

**Cost.** The replay holds the groups of the hosts that receive VMs in memory.
